name: CI

on:
  push:
    branches: [main]
  pull_request:

permissions:
  contents: read

jobs:
  verify:
    runs-on: ubuntu-latest
    # .ci/run installs Debian's packages as root, and makes network namespaces.
    container:
      image: debian:12
      options: --init --privileged --shm-size=2g
    # The suite takes a quarter of an hour on 32 cores, and hours on a small runner.
    timeout-minutes: 360
    steps:
      # Without git the checkout has no history, from which the tests build the first release.
      - run: apt-get update -q && apt-get install -qy --no-install-recommends git ca-certificates
      - uses: actions/checkout@v4
        with:
          fetch-depth: 0
      - run: .ci/run
      - if: failure()
        uses: actions/upload-artifact@v4
        with:
          name: test-reports
          path: '*/target/surefire-reports/'
