#!/usr/bin/env python3
"""Prints a cluster file for the machines that are named on the command line.

  cluster.py --source generator://g:7400 --coordination a,b,c --queue a,b,c --capture d,e --gate d,e \\
             --apply f,g --heads h,i --copies f,g --copies-per-shard 2 channels=40 apply.connections=4

A machine may have several roles. What follows the options is put into the file as it is.
"""
import argparse
import json

ROLES = ["coordination", "queue", "capture", "gate", "apply"]

parser = argparse.ArgumentParser(description=__doc__, formatter_class=argparse.RawTextHelpFormatter)
parser.add_argument("--source", required=True, metavar="URI")
for name in ROLES + ["heads", "copies"]:
    parser.add_argument("--" + name, required=True, type=lambda hosts: hosts.split(","))
parser.add_argument("--copies-per-shard", type=int, default=2)
parser.add_argument("--recovery", nargs=2, metavar=("SERVER", "APPLY"), help="a second site of one server")
parser.add_argument("settings", nargs="*", metavar="NAME=VALUE")
options = parser.parse_args()


def database(host: str) -> str:
    return "postgresql://postgres@%s/bank" % host


def print_node(host: str, roles: list[str]) -> None:
    print('\n[nodes.%s]\nhost = "%s"\nport = 7100\ndata-dir = "node"' % (host, host))
    print("roles =", json.dumps(roles))


print("source =", json.dumps(options.source))
for setting in options.settings:
    name, value = setting.split("=")
    print(name, "=", value if value.isdigit() or value in ("true", "false") else json.dumps(value))
copies, size = [database(host) for host in options.copies], options.copies_per_shard
print('\n[tls]\ndir = "certs"\n\n[sites.main]')
print("heads =", json.dumps([database(host) for host in options.heads]))
print("shards =", json.dumps([copies[i:i + size] for i in range(0, len(copies), size)]))
for host in dict.fromkeys(host for role in ROLES for host in getattr(options, role)):
    print_node(host, [role for role in ROLES if host in getattr(options, role)])
if options.recovery:
    print_node(options.recovery[1], ["apply"])
    print('site = "recovery"\n\n[sites.recovery]\nreplica =', json.dumps(database(options.recovery[0])))
