"""The machines of a run, their addresses, and Tidemark's configuration. All of it follows from one JSON file of settings."""
import json
from pathlib import Path

ROLES = {
    "single": {"client": "client", "source": "source", "run": "run", "replica": "copy"},
    "cluster": {
        "client": "client", "source": "source", "n1": "node", "n2": "node", "n3": "node",
        "h1": "head", "h2": "head", "a1": "copy", "a2": "copy", "b1": "copy", "b2": "copy",
        "rn": "node", "rh": "head", "rc": "copy",
    },
}
SKEW_BYTES = 2 << 20


class Layout:
    def __init__(self, path):
        settings = json.loads(Path(path).read_text())
        self.path = str(Path(path).resolve())
        self.clustered = settings["kind"] == "cluster"
        self.roles = ROLES[settings["kind"]]
        self.names = list(self.roles)
        self.separate_machines = "hosts" in settings
        self.hosts = settings.get("hosts", dict.fromkeys(self.names, "127.0.0.1"))
        self.first_port = settings.get("port", 7000)
        self.decoding = settings["decoding"]
        self.rate = settings.get("rate", 300)
        self.batch_rows = settings.get("batch_rows", 5_000_000)
        self.java = settings.get("java", "java")
        self.kit, self.disk, self.work, self.logs = (Path(settings[key]) for key in ("kit", "disk", "work", "logs"))
        self.record = self.work / "record"
        self.certs = self.kit / "certs"
        if self.clustered:
            self.readable = {"main": ["h1", "h2"], "recovery": ["rh"]}
            self.servers = {"main": ["h1", "h2", "a1", "a2", "b1", "b2"], "recovery": ["rh", "rc"]}
            self.gates, self.operator = ["n1", "n2", "n3"], "client"
        else:
            self.readable = self.servers = {"replica": ["replica"]}
            self.gates, self.operator = ["run"], "run"

    def port(self, name):
        return self.first_port + 10 * self.names.index(name)

    def address(self, name):
        return f"{self.hosts[name]}:{self.port(name)}"

    def page(self, name):
        return f"{self.hosts[name]}:{self.port(name) + 5}"

    def uri(self, name):
        return f"postgresql://postgres@{self.address(name)}/bank"

    def site_of(self, name):
        return next((site for site, servers in self.servers.items() if name in servers), None)

    def config_file(self, name):
        return self.work / name / "tidemark.toml"

    def command(self, *arguments):
        jvm = [self.java, f"@{self.kit}/jvm.options", "-Xmx512m", "-cp", f"{self.kit}/lib/*"]
        return jvm + [(self.kit / "main-class").read_text().strip(), *map(str, arguments)]

    def config(self):
        def uris(*names):
            return json.dumps([self.uri(name) for name in names])

        lines = [f'source = "{self.uri("source")}"', f'decoding = "{self.decoding}"', "channels = 12"]
        plan = ["[plan]", '"bank.tellers" = "0-3"', '"bank.batch" = "0-11"', '"bank.bulk" = "4-11"', '"bank.holds" = "4-7"']
        if not self.clustered:
            lines += [f'replica = "{self.uri("replica")}"', f'data-dir = "{self.disk}/run"']
            return "\n".join(lines + ['queue.cap = "32MB"', 'queue.rollover = "1MB"'] + plan) + "\n"
        lines += [f'apply.skew = "{SKEW_BYTES}B"', *plan, "[tls]", f'dir = "{self.certs}"']
        lines += ["[sites.main]", f"heads = {uris('h1', 'h2')}", f"shards = [{uris('a1', 'a2')}, {uris('b1', 'b2')}]"]
        lines += ["[sites.recovery]", f"heads = {uris('rh')}", f"shards = [{uris('rc')}]"]
        for name in self.gates + ["rn"]:
            lines += [f"[nodes.{name}]", f'host = "{self.hosts[name]}"', f"port = {self.port(name)}", f'data-dir = "{self.disk}/{name}"']
            if name == "rn":
                lines += ['roles = ["apply"]', 'site = "recovery"']
            else:
                lines += ['roles = ["coordination", "queue", "capture", "gate", "apply"]']
        return "\n".join(lines) + "\n"
