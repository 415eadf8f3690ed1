#define _GNU_SOURCE
#include <fcntl.h>
#include <pthread.h>
#include <stdio.h>
#include <stdlib.h>
#include <string.h>
#include <sys/mman.h>
#include <time.h>
#include <unistd.h>
char*dir,*mode;long T,chunk,per,total;volatile int done;pthread_barrier_t b;
double clk(int c){struct timespec t;clock_gettime(c,&t);return t.tv_sec+t.tv_nsec*1e-9;}
#define now() clk(CLOCK_MONOTONIC)
char*mem(){char*m=aligned_alloc(2<<20,8<<20);madvise(m,8<<20,MADV_HUGEPAGE);memset(m,7,8<<20);return m;}
int op(long i,char*m,long n){char p[99];sprintf(p,"%s/st-%d-%ld",dir,getpid(),i);int f=open(p,O_RDWR|O_CREAT|O_DIRECT,0600);unlink(p);
 if(*mode=='f')fallocate(f,0,0,n); if(*mode=='t')ftruncate(f,n); if(*mode=='o')for(long o=0;o<n;o+=2<<20)pwrite(f,m,2<<20,o); fsync(f);return f;}
double ws,ss;long ns;
void*w(void*a){char*m=mem();int f=op((long)a,m,total);pthread_barrier_wait(&b);
 for(long o=0;o<total;){double t=now();for(long k=0;k<per;k++,o+=chunk)pwrite(f,m+o%(8<<20),chunk,o);double u=now();fdatasync(f);ws+=u-t;ss+=now()-u;ns++;}return 0;}
int cmp(const void*a,const void*b){return *(double*)a>*(double*)b?1:-1;}
double l[9999],lw[9999];int n;
void*s(void*a){char*m=mem();int f=op(99,m,16<<20);pthread_barrier_wait(&b);while(n<4000&&(T?!done:n<400)){usleep(1000);double t=now();pwrite(f,m,4096,n*4096);lw[n]=now()-t;fdatasync(f);l[n++]=now()-t;}return 0;}
int main(int c,char**v){dir=v[1];mode=v[2];T=atol(v[3]);chunk=atol(v[4])<<10;per=atol(v[5]);total=T?(atol(v[6])<<20)/T:0;pthread_t t[64],q;pthread_barrier_init(&b,0,T+2);
 for(long i=0;i<T;i++)pthread_create(t+i,0,w,(void*)i);pthread_create(&q,0,s,0);pthread_barrier_wait(&b);double a=now(),u=clk(CLOCK_PROCESS_CPUTIME_ID);for(int i=0;i<T;i++)pthread_join(t[i],0);a=now()-a;u=clk(CLOCK_PROCESS_CPUTIME_ID)-u;done=1;pthread_join(q,0);qsort(l,n,8,cmp);qsort(lw,n,8,cmp);
 printf("%s %s T=%ld %ldK x%ld: %.1f Gbps %.2f s/GB write %.2f sync %.2f ms; small p50 %.2f (write %.2f) p90 %.2f\n",dir,mode,T,chunk>>10,per,T*total*8e-9/a,u/(T*total*1e-9),ws/ns*1e3,ss/ns*1e3,l[n/2]*1e3,lw[n/2]*1e3,l[n*9/10]*1e3);}
