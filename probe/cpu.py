#!/usr/bin/env python3
import sys,os,time,re,json,collections
lab=sys.argv[1].rstrip("/"); secs=float(sys.argv[2])
L=json.load(open(lab+'/lab.json'))
roots={}
for s in L['servers']:
    roots[s['pid']]=s['cluster']+' pg'; roots[s['agent_pid']]=s['cluster']+' agent'
n=len(L['servers'])/2
def snap():
    out={}
    for p in os.listdir('/proc'):
        if not p.isdigit(): continue
        try:
            st=open(f'/proc/{p}/stat').read(); ppid=int(st.rsplit(')')[-1].split()[1]); cmd=open(f'/proc/{p}/cmdline').read().replace('\0',' ')
            if int(p) in roots: name=roots[int(p)]
            elif ppid in roots: name=roots[ppid][0]+'.'+(app.get(int(p)) or re.sub(r'postgres: \S+ ','',cmd)[:22])
            elif lab in cmd and 'tidemark' in cmd: name='~'+('coord' if ' coordinator' in cmd else 'etcd' if ' witness ' in cmd else 'lab')
            else: continue
            c=w=0
            for t in os.listdir(f'/proc/{p}/task'):
                a=open(f'/proc/{p}/task/{t}/schedstat').read().split(); c+=int(a[0]); w+=int(a[2])
            out[p]=(name,c,w,int(re.search(r'\nwrite_bytes: (\d+)',open(f'/proc/{p}/io').read())[1]))
        except Exception: pass
    return out
import subprocess
L['servers']=L['servers']
app={}
ps=[subprocess.Popen(['psql',s['admin_conninfo'],'-Atc',"select pid,application_name from pg_stat_activity where application_name<>''"],stdout=subprocess.PIPE,text=True) for s in L['servers']]
for p in ps:
    for l in p.communicate()[0].splitlines():
        a,b=l.split('|'); app[int(a)]=b.replace('tidemark ','')[:14]
a=snap(); t=time.time(); time.sleep(secs); b=snap(); t=time.time()-t
r=collections.defaultdict(lambda:[0,0,0])
for p in b:
    if p in a: r[b[p][0]][0]+=b[p][1]-a[p][1]; r[b[p][0]][1]+=b[p][2]-a[p][2]; r[b[p][0]][2]+=b[p][3]-a[p][3]
tot=0
for k,(c,w,x) in sorted(r.items()):
    d=1 if k[0]=='~' else n
    if k[0]!='~': tot+=c/1e6/t/d
    if c/1e6/t/d>float(sys.argv[3] if len(sys.argv)>3 else .5): print(f'{k:36}{c/1e6/t/d:8.1f} ms/s {w/t/d:7.0f} wake/s')
print('pair',round(tot,1))
