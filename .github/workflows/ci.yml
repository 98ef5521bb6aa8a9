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
      - uses: actions/checkout@v4
      - run: .ci/run
      - if: failure()
        uses: actions/upload-artifact@v4
        with:
          name: test-reports
          path: '*/target/surefire-reports/'
