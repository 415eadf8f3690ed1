#define _GNU_SOURCE
#include <fcntl.h>
#include <pthread.h>
#include <stdio.h>
#include <stdlib.h>
#include <string.h>
#include <sys/mman.h>
#include <time.h>
#include <unistd.h>
char*mode;long T,chunk=1<<20,step,total;pthread_barrier_t b;
double clk(int c){struct timespec t;clock_gettime(c,&t);return t.tv_sec+t.tv_nsec*1e-9;}
#define now() clk(CLOCK_MONOTONIC)
double ps,pc,pm;long np,fail;int fs[64];
void*w(void*a){char*m=aligned_alloc(2<<20,16<<20);madvise(m,16<<20,MADV_HUGEPAGE);memset(m,7,16<<20);int f=fs[(long)a]=open("/dev/shm",O_RDWR|O_TMPFILE,0600);if(*mode=='o')for(long o=0;o<total;o+=chunk)pwrite(f,m,chunk,o);pthread_barrier_wait(&b);
 for(long o=0;o<total;o+=chunk){
  if(o%step==0&&*mode!='a'&&*mode!='o'){double t=now(),c=clk(CLOCK_THREAD_CPUTIME_ID);
   if(*mode=='f')fallocate(f,0,o,step);else{ftruncate(f,o+step);for(long k=0;k<step;k+=2<<20)pwrite(f,"",1,o+k);
   char*p=mmap(0,step,PROT_READ,MAP_SHARED,f,o);if(np==0&&(long)p%(2<<20))printf("(unaligned) ");munmap(p,step);char*r=mmap(0,step+(2<<20),PROT_NONE,MAP_PRIVATE|MAP_ANONYMOUS,-1,0);p=mmap((void*)(((long)r+(2<<20)-1)&-(2L<<20)),step,PROT_READ,MAP_SHARED|MAP_FIXED,f,o);
   if(madvise(p,step,25)){if(!fail++)perror("c");}munmap(r,step+(2<<20));}
   t=now()-t;ps+=t;if(t>pm)pm=t;pc+=clk(CLOCK_THREAD_CPUTIME_ID)-c;np++;}
  pwrite(f,m+o%(16<<20),chunk,o);}return 0;}
int main(int c,char**v){mode=v[1];T=atol(v[2]);step=atol(v[3])<<20;total=(atol(v[4])/T)<<20;pthread_t t[64];pthread_barrier_init(&b,0,T+1);
 for(long i=0;i<T;i++)pthread_create(t+i,0,w,(void*)i);pthread_barrier_wait(&b);double a=now(),u=clk(CLOCK_PROCESS_CPUTIME_ID);for(int i=0;i<T;i++)pthread_join(t[i],0);a=now()-a;u=clk(CLOCK_PROCESS_CPUTIME_ID)-u;double x=now();for(int i=0;i<T;i++)close(fs[i]);x=now()-x;double G=T*total*1e-9;
 printf("%s T=%ld step %ld: %.1f Gbps %.2f s/GB (prep %.2f; each %.2f max %.1f ms, fail %ld) free %.3f s/GB\n",mode,T,step>>20,G*8/a,u/G,pc/G,ps/np*1e3,pm*1e3,fail,x/G);}
