import sys
import os
import collections
import bisect
import time

d = sys.argv[1]
BIG = int(sys.argv[2])
FAR = sys.argv[3:]
longest = [0]
lo = {}
hi = {}
when = []
for line in open(d + '/tx'):
    p = line.split()
    if len(p) < 4 or line[-1] != '\n':
        continue
    k = (int(p[1]), int(p[2]))
    if p[0] == 'L':
        lo[k] = int(p[3])
    else:
        hi.setdefault(k, int(p[3]))
        if len(p) > 4:
            when.append((int(p[3]), int(p[4])))
when.sort()
HUGE = [int(line) for line in open(d + '/huge')] if os.path.exists(d + '/huge') else []


def L(s):
    a, b = s.split('/')
    return int(a, 16) << 32 | int(b, 16)


def S(a, b):
    return (b * (b + 1) - max(a, 0) * (max(a, 0) + 1)) // 2


bad = []
R = []
cnt = collections.Counter()
at = {}


def judge(line):
    p = line.rstrip('\n').split('|')
    t0, t1, h, k, w = int(p[0]), int(p[1]), p[2], p[3], int(p[4])
    k, *own = k.split(':')
    x = L(p[5])
    s = list(map(int, p[6].split(',')))
    a = p[7:]
    cnt[k] += 1
    if len(s) != 36:
        return bad.append(('SHORT', line))
    for i, n in enumerate(s):
        if n and lo.get((i, n), 0) >= x:
            bad.append(('ABOVE', i, line))
        if hi.get((i, n + 1), 1 << 62) <= x:
            bad.append(('MISSING', i, line))
    if at.setdefault(x, s) != s:
        bad.append(('TWO STATES', line))
    n = s[w]
    m = s[32]
    want = []
    if k == 'parts':
        want = [f'50,{S(0,n)}', f'{min(n,20)},{S(n-20,n)}', f'{n},{S(0,n)},all' if a[2].endswith('all') else f'{min(n,100)},{S(n-100,n)}']
    if k == 'shape':
        want = [
            {1: '{"c": %d}' % m, 2: '{"d": %d}' % (m - 1), 3: '{"d": %d}' % (m - 2), 4: '{"d": %d}' % (m - 3)}.get(m % 10, '{}'),
            f'50,{50*m}' if m > 1 else '0,0',
            '0,0' if m == 0 else '2,2' if m == 1 else f'2,{2*m}' if m % 2 == 0 else f'4,{4*m-2}',
        ]
    if k == 'rates':
        c = 200000 if a[0].startswith('200000,') else 2000
        want = [f'{c},{S(0,c)+m+c*1000*((m+13)//20)}']
    if k == 'extra':
        want = [f'100,{100*(m//10*10+3)}' if 3 <= m % 10 <= 5 else 'no table']
    quiet = f'{sum(v//97*97 for v in s)},{sum(v//1999*1999 for v in s[:32]+s[33:])+m//3*3},10'
    holds = f'{sum(min(v,20) for v in s)},{sum(S(v-20,v) for v in s)}'
    g = s[33]
    if k == 'probe':
        want = [quiet]
    if k == 'fan':
        want = [f'1800,{sum(S(0,v) for v in s)}', holds]
    if k == 'big':
        c = BIG // 2 * (0 if g == 0 else 50 if g in HUGE else 1)
        want = [f'{BIG},{BIG*g}', f'{c},{c*g}']
    if k == 'long':
        want = [holds, quiet, f'2000,{2000*g}', p[6]] * 4
        longest[0] = max(longest[0], (t1 - t0) / 1e6)
    if own and (n < int(own[0]) or x < int(own[1])):
        bad.append(('OWN WRITE', line))
    if a != want:
        bad.append(('WRONG', want, line))
    return t0, t1, x, k, s, h in FAR


for line in open(d + '/rd'):
    if line[-1] == '\n':
        r = judge(line)
        r and R.append(r)
# Each site moves forward by itself.
top = {}
for far in (True, False):
    E = sorted((r for r in R if r[5] == far), key=lambda r: r[1])
    T = [r[1] for r in E]
    M = []
    m = 0
    for r in E:
        m = max(m, r[2])
        M.append(m)
    for r in E:
        i = bisect.bisect_left(T, r[0])
        if i and M[i - 1] > r[2]:
            bad.append(('BACKWARD', r[:4]))
    top[far] = m


def hm(t):
    return time.strftime('%H:%M:%S', time.gmtime(t / 1e6))


print(
    'tx',
    len(when),
    'over',
    (when[-1][1] - when[0][1]) // 10**6,
    's; ddl tx',
    max(n for w, n in hi if w == 32),
    'large tx',
    max(n for w, n in hi if w == 33),
    'longest snapshot',
    longest[0],
    'reads',
    len(R),
    dict(cnt),
    'seen to',
    E[-1][4][32],
    hm(T[-1]),
)
print('reads at the second site', sum(r[5] for r in R))
for g in HUGE:
    print('batch committed', *[hm(t) for x, t in when if x == hi.get((33, g))][:1], 'seen', *[hm(r[1]) for r in E if r[4][33] >= g][:1])
for how in ('planned', 'lost'):
    r = [judge(line) for line in open(f'{d}/{how}')] if os.path.exists(f'{d}/{how}') else []
    if r and r[0][2] < top[r[0][5]]:
        bad.append(('PROMOTED BELOW A READ', how))
    if r:
        print(
            'promotion',
            how,
            'reads',
            len(r),
            *(['acknowledged but above the final LSN', sum(1 for w, n in hi if n > r[0][4][w])] if how == 'lost' else []),
        )
# The table "extra" may be denied only if it was missing at some LSN that the read could have had.
for p in (line.split(' ', 5) for line in open(d + '/err')):
    if len(p) > 5 and p[3] == '42P01' and 'extra' in p[5] and p[2] not in FAR:
        t1 = int(p[0]) * 1000 + 1000
        t0 = t1 - int(p[4]) * 1000 - 2000
        i = bisect.bisect_left(T, t0)
        before = max((r[4][32] for r in E[max(0, i - 50):i]), default=0)
        j = bisect.bisect_left(T, t1)
        after = next((r[4][32] for r in E[j:j + 5000] if r[0] > t1), before + 9)
        if all(3 <= v % 10 <= 5 for v in range(before, after + 2)):
            cnt['denied'] += 1
            cnt['denied'] < 4 and print('DENIED', ' '.join(p).strip())
print('denied while it existed', cnt['denied'])
print('VIOLATIONS', len(bad), collections.Counter(b[0] for b in bad))
for b in bad[:4]:
    print(str(b)[:500])
