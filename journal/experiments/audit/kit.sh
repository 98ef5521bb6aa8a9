#!/bin/bash
# kit.sh FOLDER: builds this checkout, and puts there all that a machine needs.
set -e; here=$(dirname "$(readlink -f "$0")"); root=$here/../../..; "$root/tidemark" --version >/dev/null
mkdir -p "$1"; cd "$1"; rm -rf lib classes; mkdir lib; cp "$root"/.build/lib/*.jar lib
cp "$root/node/src/main/resources/tidemark/node/jvm.options" "$here"/*.{sh,py,sql,tour,toml} .
unzip -p "$root"/.build/lib/postgres/18*.jar '*.txz' > pg.txz
# One authority for the clusters, and its files once more in the form that the recorder's Java reads.
rm -rf certs; AUDIT_KIT=$PWD AUDIT_KIND=generator AUDIT_INDEX=0 ./machine.sh conf | grep -v ^captures > c.toml; "$root/tidemark" certs --config c.toml >/dev/null; rm c.toml
openssl pkcs12 -export -in certs/operator.pem -out certs/key.p12 -passout pass:secret
keytool -importcert -noprompt -file certs/ca.pem -keystore certs/trust.p12 -storepass secret
javac -d classes "$here"/*.java; git -C "$root" rev-parse --short HEAD > commit
