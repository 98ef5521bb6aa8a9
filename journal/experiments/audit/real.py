import sys,os,collections,bisect,time
d=sys.argv[1]; lo={};hi={};when=[]
for l in open(d+'/tx'):
  p=l.split()
  if len(p)<4 or l[-1]!='\n': continue
  k=(int(p[1]),int(p[2]))
  if p[0]=='L': lo[k]=int(p[3])
  else:
    hi.setdefault(k,int(p[3]))
    if len(p)>4: when.append((int(p[3]),int(p[4])))
when.sort()
def L(s): a,b=s.split('/'); return int(a,16)<<32|int(b,16)
S=lambda a,b:(b*(b+1)-max(a,0)*(max(a,0)+1))//2
bad=[];R=[];cnt=collections.Counter();at={}
def judge(l):
  p=l.rstrip('\n').split('|'); t0,t1,h,k,w=int(p[0]),int(p[1]),p[2],p[3],int(p[4]); x=L(p[5]); s=list(map(int,p[6].split(','))); a=p[7:]; cnt[k]+=1
  if len(s)!=33: return bad.append(('SHORT',l))
  for i,n in enumerate(s):
    if n and lo.get((i,n),0)>=x: bad.append(('ABOVE',i,l))
    if hi.get((i,n+1),1<<62)<=x: bad.append(('MISSING',i,l))
  if at.setdefault(x,s)!=s: bad.append(('TWO STATES',l))
  n=s[w]; m=s[32]; want=[]
  if k=='parts': want=[f'50,{S(0,n)}',f'{min(n,20)},{S(n-20,n)}',f'{n},{S(0,n)},all' if a[2].endswith('all') else f'{min(n,100)},{S(n-100,n)}']
  if k=='shape': want=[{1:'{"c": %d}'%m,2:'{"d": %d}'%(m-1),3:'{"d": %d}'%(m-2),4:'{"d": %d}'%(m-3)}.get(m%10,'{}'),f'50,{50*m}' if m>1 else '0,0','0,0' if m==0 else '2,2' if m==1 else f'2,{2*m}' if m%2==0 else f'4,{4*m-2}']
  if k=='rates': c=200000 if a[0].startswith('200000,') else 2000; want=[f'{c},{S(0,c)+m+c*1000*((m+13)//20)}']
  if k=='extra': want=[f'100,{100*(m//10*10+3)}' if 3<=m%10<=5 else 'no table']
  if a!=want: bad.append(('WRONG',want,l))
  return t0,t1,x,k,s
for l in open(d+'/rd'):
  if l[-1]=='\n': r=judge(l); r and R.append(r)
E=sorted(R,key=lambda r:r[1]); T=[r[1] for r in E]; M=[];m=0
for r in E: m=max(m,r[2]); M.append(m)
for r in R:
  i=bisect.bisect_left(T,r[0])
  if i and M[i-1]>r[2]: bad.append(('BACKWARD',r[:4]))
hm=lambda t:time.strftime('%H:%M:%S',time.gmtime(t/1e6))
print('tx',len(when),'over',(when[-1][1]-when[0][1])//10**6,'s; ddl tx',max(n for w,n in hi if w==32),'reads',len(R),dict(cnt),'seen to',E[-1][4][32],hm(T[-1]))
P=[r for r in E if r[3]=='probe']; B=collections.defaultdict(lambda:[0,0]); lags=[]
for a,b in zip(P,P[1:]):
  i=bisect.bisect_right(when,(a[2],1<<62)); g=(b[1]-when[i][1])/1e6 if i<len(when) else 0; lags.append(g); k=a[1]//10**7; B[k]=[max(B[k][0],g),max(B[k][1],(b[1]-a[1])/1e6)]
print('lag p50',sorted(lags)[len(lags)//2],' '.join(f'{hm(k*10**7)[3:]}={v[0]:.1f}/{v[1]:.1f}' for k,v in sorted(B.items())))
if os.path.exists(d+'/promoted'):
  r=[judge(l) for l in open(d+'/promoted')]
  if r: print('promoted reads',len(r),'final>=highest seen',r[0][2]>=m,'acknowledged but left out',sum(1 for w,n in hi if n>r[0][4][w]))
print('VIOLATIONS',len(bad),collections.Counter(b[0] for b in bad))
for b in bad[:4]: print(str(b)[:500])
import re
for k,v in collections.Counter((p[3],p[1] if p[1]=='W' else '',re.sub(r'\d+','N',p[5].strip())[:90]) for p in (l.split(' ',5) for l in open(d+'/err')) if len(p)>5).most_common(24): print(v,*k)
