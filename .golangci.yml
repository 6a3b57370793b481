version: "2"
linters:
  default: standard
  enable:
    - bodyclose
    - copyloopvar
    - depguard
    - errorlint
    - gocritic
    - misspell
    - nilerr
    - unconvert
    - usestdlibvars
    - wastedassign
  settings:
    depguard:
      # One rule for each layer of docs/architecture.md, from the top. A layer is denied to every package
      # but its own and those above it, so a new package starts in the bottom layer.
      rules:
        commands:
          files: ["!$test", "!${base-path}/{cmd,web}/**", "!${base-path}/internal/{cli,demo}/**"]
          deny:
            - pkg: github.com/rollcall/rollcall/internal/cli
            - pkg: github.com/rollcall/rollcall/internal/demo
        scenarios:
          files: ["!$test", "!${base-path}/{cmd,web}/**", "!${base-path}/internal/{cli,demo,simulation,bench}/**"]
          deny:
            - pkg: github.com/rollcall/rollcall/internal/simulation
            - pkg: github.com/rollcall/rollcall/internal/bench
        cluster:
          files: ["!$test", "!${base-path}/{cmd,web}/**", "!${base-path}/internal/{cli,demo,simulation,bench,cluster}/**"]
          deny:
            - pkg: github.com/rollcall/rollcall/internal/cluster
        server:
          files: ["!$test", "!${base-path}/{cmd,web}/**", "!${base-path}/internal/{cli,demo,simulation,bench,cluster,server}/**"]
          deny:
            - pkg: github.com/rollcall/rollcall/internal/server
        engine:
          files: ["!$test", "!${base-path}/{cmd,web}/**", "!${base-path}/internal/{cli,demo,simulation,bench,cluster,server,engine}/**"]
          deny:
            - pkg: github.com/rollcall/rollcall/internal/engine
        gateway:
          files: ["!$test", "!${base-path}/{cmd,web}/**", "!${base-path}/internal/{cli,demo,simulation,bench,cluster,server,engine,gateway,auth,config,pages}/**"]
          deny:
            - pkg: github.com/rollcall/rollcall/internal/gateway
            - pkg: github.com/rollcall/rollcall/internal/auth
            - pkg: github.com/rollcall/rollcall/internal/config
            - pkg: github.com/rollcall/rollcall/internal/pages
        federation:
          files: ["!$test", "!${base-path}/{cmd,web}/**", "!${base-path}/internal/{cli,demo,simulation,bench,cluster,server,engine,gateway,auth,config,pages,federation,directory}/**"]
          deny:
            - pkg: github.com/rollcall/rollcall/internal/federation
            - pkg: github.com/rollcall/rollcall/internal/directory
        storage:
          files: ["!$test", "!${base-path}/{cmd,web}/**", "!${base-path}/internal/{cli,demo,simulation,bench,cluster,server,engine,gateway,auth,config,pages,federation,directory,retention,graph,keyroute,store}/**"]
          deny:
            - pkg: github.com/rollcall/rollcall/internal/keyroute
            - pkg: github.com/rollcall/rollcall/internal/store
            - pkg: github.com/rollcall/rollcall/internal/graph
            - pkg: github.com/rollcall/rollcall/internal/retention
        client:
          files: ["!$test", "!${base-path}/{cmd,web,client}/**", "!${base-path}/internal/{cli,demo,simulation,bench,cluster,server,engine,gateway,auth,config,pages,federation,directory,retention,graph,keyroute,store}/**"]
          deny:
            - pkg: github.com/rollcall/rollcall/client
        cores:
          files: ["!$test", "!${base-path}/{cmd,web,client}/**", "!${base-path}/internal/{cli,demo,simulation,bench,cluster,server,engine,gateway,auth,config,pages,federation,directory,retention,graph,keyroute,store,core,keyring,room,roster,lease,stream}/**"]
          deny:
            - pkg: github.com/rollcall/rollcall/internal/keyring
            - pkg: github.com/rollcall/rollcall/internal/room
            - pkg: github.com/rollcall/rollcall/internal/roster
            - pkg: github.com/rollcall/rollcall/internal/lease
            - pkg: github.com/rollcall/rollcall/internal/stream
        # A server never holds a media key.
        no-media-keys:
          files: ["!$test", "${base-path}/internal/{server,engine,gateway,auth,config,pages,federation,directory,retention,graph,keyroute,store}/**"]
          deny:
            - pkg: github.com/rollcall/rollcall/client
            - pkg: github.com/rollcall/rollcall/internal/keyring
            - pkg: github.com/rollcall/rollcall/internal/sframe
        pure-cores:
          files: ["!$test", "${base-path}/internal/{keyring,room,roster,lease,stream}/**"]
          deny:
            - pkg: net
            - pkg: os
  exclusions:
    generated: strict
    presets:
      - std-error-handling
    paths:
      - node_modules
formatters:
  enable:
    - gofmt
