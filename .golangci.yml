version: "2"
run:
  timeout: 10m
  allow-parallel-runners: true
  build-tags: [external, faults]
linters:
  default: standard
  enable: [bodyclose, copyloopvar, depguard, errorlint, gocritic, misspell, nolintlint, unconvert, usestdlibvars]
  settings:
    depguard:
      rules:
        product:
          files: ["**/internal/**", "!**/internal/tools/**", "!**/internal/testing/**", "!$test"]
          deny:
            - {pkg: lengthwise/internal/tools, desc: only cmd and tests import tools}
            - {pkg: lengthwise/internal/testing, desc: only tests import test helpers}
        base:
          files: ["**/internal/base/**", "!$test"]
          list-mode: lax
          allow: [lengthwise/internal/base]
          deny:
            - {pkg: lengthwise/internal, desc: base depends on no other group}
        cluster:
          files: ["**/internal/cluster/**", "!$test"]
          list-mode: lax
          allow: [lengthwise/internal/base, lengthwise/internal/cluster, lengthwise/internal/request]
          deny:
            - {pkg: lengthwise/internal, desc: cluster depends only on base and request}
        pure:
          files:
            - "**/internal/request/*.go"
            - "**/internal/batch/*.go"
            - "**/internal/catalog/*.go"
            - "**/internal/partition/*.go"
            - "**/internal/catalog/profile/*.go"
            - "**/internal/executor/lifecycle/*.go"
            - "**/internal/scheduling/{scheduler,capacity,cell,fit,latency,predictor}/*.go"
            - "!$test"
          deny:
            - {pkg: net, desc: a pure package performs no I/O}
            - {pkg: lengthwise/internal/cluster, desc: a pure package performs no I/O}
        settings:
          files: ["**/internal/config/settings/*.go", "**/internal/telemetry/*.go", "!$test"]
          deny:
            - {pkg: lengthwise/internal/api, desc: the client API depends on telemetry}
            - {pkg: lengthwise/internal/scheduling/cell, desc: the wiring converts settings for the cells}
        recovery:
          files: ["**/internal/cluster/recovery/*.go", "!$test"]
          list-mode: strict
          allow: [errors$, slices$, time$]
        state-machine:
          files: ["**/internal/scheduling/{capacity,cell}/*.go", "!$test"]
          list-mode: strict
          allow:
            - cmp$
            - math
            - slices$
            - time$
            - github.com/cespare/xxhash/v2
            - lengthwise/internal/catalog/profile$
            - lengthwise/internal/request$
            - lengthwise/internal/scheduling/capacity$
            - lengthwise/internal/scheduling/latency$
            - lengthwise/internal/scheduling/prefix$
            - lengthwise/internal/scheduling/scheduler$
  exclusions:
    generated: strict
    presets: [std-error-handling]
issues:
  max-issues-per-linter: 0
  max-same-issues: 0
formatters:
  enable: [gci, gofmt]
  settings:
    gci:
      sections: [standard, default, localmodule]
