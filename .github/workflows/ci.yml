name: CI

on:
  push:
    branches: [main]
  pull_request:
  schedule:
    - cron: "17 3 * * *"
  workflow_dispatch:

permissions:
  contents: read

jobs:
  check:
    runs-on: ubuntu-24.04
    steps:
      - uses: actions/checkout@v4
      - uses: actions/setup-go@v5
        with:
          go-version-file: go.mod
      - run: make check

  # These tiers are sized for an idle machine of 32 cores. The repository variable TEST_RUNNER names such a runner.
  test:
    if: github.event_name != 'pull_request' && vars.TEST_RUNNER != ''
    runs-on: ${{ vars.TEST_RUNNER }}
    timeout-minutes: 240
    steps:
      - uses: actions/checkout@v4
      - uses: actions/setup-go@v5
        with:
          go-version-file: go.mod
      - run: make test
      - if: github.event_name == 'schedule'
        run: make known-bugs-test
