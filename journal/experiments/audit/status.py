# Holds what status, /readyz and pause said against what readers saw, and prints what each fault cost.
import sys
import os
import re
import json
import time
import bisect
import collections
import itertools

d = sys.argv[1]
C = collections.Counter


def lines(f):
    return [line for line in open(f'{d}/{f}', errors='replace') if line[-1] == '\n'] if os.path.exists(f'{d}/{f}') else []


def L(s):
    a, b = s.split('/')
    return int(a, 16) << 32 | int(b, 16)


def hm(t):
    return time.strftime('%H:%M:%S', time.gmtime(t / 1e6)) + f'.{int(t)//100000%10}'


seen = sorted(tuple(map(int, line.split())) for line in lines('seen'))
began = [r[0] for r in seen]
least = list(itertools.accumulate((r[2] for r in reversed(seen)), min))[::-1]
ticks = sorted(tuple(map(int, line.split())) for line in lines('ticks'))
P = [r for r in seen if r[3]]
PT = [r[1] for r in P]


def age(lsn, t):
    i = bisect.bisect_right(ticks, (lsn, 1 << 62))
    return max(0, t - ticks[i][1]) / 1e6 if i < len(ticks) else 0


lag = [age(a[2], b[1]) for a, b in zip(P, P[1:])]
said = C()
odd = collections.defaultdict(list)
S = []
told = []
for line in lines('status'):
    t0, t1, h, path, code, body = line.split(' ', 5)
    t0 = int(t0)
    t1 = int(t1)
    if t0 < PT[0] + 3e6 or t1 > PT[-1]:
        continue
    green = code == '200'
    note = f'{hm(t1)} {h} {path} {code} '
    if path == '/status':
        j = json.loads(body)
        S.append((t1, j))
        said[j['state']] += 1
        green = j['state'] == 'following'
        body = j['summary']
        x = L(j.get('consistent_lsn') or '0/0')
        k = bisect.bisect_left(told, (t0,))
        if x and k and x < told[k - 1][1]:
            odd['lower LSN than status gave before'].append(note + body)
        told.append((t1, max(x, told[-1][1] if told else 0)))
        if j.get('throttled'):
            said['throttled'] += 1
        i = bisect.bisect_right(began, t1)
        if j.get('consistent_lsn') and i < len(seen) and L(j['consistent_lsn']) > least[i]:
            odd['LSN ABOVE A LATER READ'].append(note + body)
    else:
        said['readyz ' + code] += 1
    # Two seconds of grace, beyond the two of lag that either allows, or that the probe waits for an answer.
    i = bisect.bisect_right(began, t1)
    k = bisect.bisect_right(PT, t1)
    e = bisect.bisect_left(began, t0 - 4e6)
    if green and i < len(seen) and age(least[i], t0) > 4:
        odd['GREEN BUT STALE'].append(note + f'true lag {age(least[i],t0):.1f} ' + body.strip())
    if green and PT[k - 1] < t0 - 4e6:
        odd['GREEN BUT NO ANSWER'].append(note + f'for {(t0-PT[k-1])/1e6:.1f} s (other readers had {i-e} answers) ' + body.strip())
    if not green and path != '/status' and max(lag[max(0, bisect.bisect_left(PT, t0 - 5e6) - 1):k + 1], default=9) < 0.7:
        odd['red, though fresh for 5 s'].append(note + body.strip())
cells = [(float(line.split()[0]) * 1e6, line.split(None, 1)[1].strip()) for line in lines('cells')]
cells.sort()
for (t, n), (u, _) in zip(cells, cells[1:] + [(PT[-1], '')]):
    w = [i for i in range(max(0, bisect.bisect_left(PT, t) - 1), min(len(lag), bisect.bisect_left(PT, u)))]
    if not w or n == 'end':
        continue
    j = ([j for a, j in S if t - 3e6 < a < t and j.get('nodes')] or [{}])[-1]
    why = C((j.get('waiting_for') or {}).get('cause') for a, j in S if t < a < u)
    why.pop(None, 0)
    lead = (
        [x['name'] for x in j.get('nodes', []) if x.get('leads')]
        + [x['name'][-3:] for x in j.get('copies', []) if x.get('read')]
        + [str(x.get('head'))[-16:] for x in j.get('sites', [])]
    )
    print(
        hm(t),
        f'{n:22} lag {max(lag[i] for i in w):5.2f} no answer {max(PT[i+1]-PT[i] for i in w)/1e6:5.2f}',
        *(lead if '-v' in sys.argv else []),
        *why,
        f'queued {max([(j.get("queues") or {}).get("bytes") or 0 for a,j in S if t<a<u],default=0)>>20} MB',
    )
for line in lines('pauses'):
    t0, t1, j = line.split(' ', 2)
    j = json.loads(j)
    got = C(r[2] for r in seen if float(t0) * 1e6 < r[0] and r[1] < float(t1) * 1e6)
    print('pause', j, 'reads', sum(got.values()), 'at another LSN', sum(v for k, v in got.items() if k != L(j['lsn'])))
Z = [tuple(map(int, line.split())) for line in lines('spread')]
if Z:
    print(
        'in step:',
        len(Z),
        'samples, most',
        max(z[1] for z in Z),
        'bytes; near the skew',
        sum(z[1] > 200000 for z in Z),
        '; beyond',
        sum(z[1] > 262144 for z in Z),
        *sorted({hm(z[0])[:8] for z in Z if z[1] > 262144})[:12],
    )
s = sorted(lag)
print('lag p50', s[len(s) // 2], 'last', lag[-1], 'last answer', hm(PT[-1]), '; said', dict(said))
for k, v in odd.items():
    print(k, len(v), 'at', *sorted({x[3:7] + '0' for x in v}))
    [print('  ', x[:210]) for x in (v[0], v[-1])]
E = [p for p in (line.split(' ', 5) for line in lines('err')) if len(p) > 5 and p[1] != 'W']
print('errors', dict(C(p[3] for p in E)))
for k, v in C(
    (p[3], re.sub(r'[0-9A-F]*\d[0-9A-F]*', 'N', p[5].strip())[:130]) for p in E if p[3] != '40001' and p[3][:2] not in ('08', '57')
).most_common(10):
    print('  ', v, *k)
