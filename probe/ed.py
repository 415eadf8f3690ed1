import re
def sub(f,a,b):
    s=open(f).read(); assert a in s,(f,a); open(f,'w').write(s.replace(a,b,1))
def cut(f,a,z,b):
    s=open(f).read(); i=s.index(a); j=s.index(z,i) if z else len(s); open(f,'w').write(s[:i]+b+s[j:])
def add(f,b): open(f,'a').write(b)
E='crates/daemon/src/engine/'; T='crates/protocol/src/transport/'
