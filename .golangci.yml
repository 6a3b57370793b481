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
        bench:
          files: ["!$test", "!${base-path}/{cmd,web}/**", "!${base-path}/internal/{cli,demo,bench}/**"]
          deny:
            - pkg: github.com/rollcall/rollcall/internal/bench
        server:
          files: ["!$test", "!${base-path}/{cmd,web}/**", "!${base-path}/internal/{cli,demo,bench,server}/**"]
          deny:
            - pkg: github.com/rollcall/rollcall/internal/server
        core-and-edge:
          files: ["!$test", "!${base-path}/{cmd,web}/**", "!${base-path}/internal/{cli,demo,bench,server,core,edge,edgelink}/**"]
          deny:
            - pkg: github.com/rollcall/rollcall/internal/core
            - pkg: github.com/rollcall/rollcall/internal/edge
        gateway:
          files: ["!$test", "!${base-path}/{cmd,web}/**", "!${base-path}/internal/{cli,demo,bench,server,core,edge,edgelink,gateway,auth,config,pages}/**"]
          deny:
            - pkg: github.com/rollcall/rollcall/internal/gateway
            - pkg: github.com/rollcall/rollcall/internal/auth
            - pkg: github.com/rollcall/rollcall/internal/config
            - pkg: github.com/rollcall/rollcall/internal/pages
        federation:
          files: ["!$test", "!${base-path}/{cmd,web,sfu}/**", "!${base-path}/internal/{cli,demo,bench,server,core,edge,edgelink,gateway,auth,config,pages,federation,node,directory}/**"]
          deny:
            - pkg: github.com/rollcall/rollcall/internal/federation
            - pkg: github.com/rollcall/rollcall/internal/node
            - pkg: github.com/rollcall/rollcall/internal/directory
        storage:
          files: ["!$test", "!${base-path}/{cmd,web}/**", "!${base-path}/internal/{cli,demo,bench,server,core,edge,edgelink,gateway,auth,config,pages,federation,node,directory,commit,graph,keyroute,retention,store}/**"]
          deny:
            - pkg: github.com/rollcall/rollcall/internal/commit
            - pkg: github.com/rollcall/rollcall/internal/graph
            - pkg: github.com/rollcall/rollcall/internal/keyroute
            - pkg: github.com/rollcall/rollcall/internal/retention
            - pkg: github.com/rollcall/rollcall/internal/store
        # A server never holds a media key.
        client:
          files: ["!$test", "!${base-path}/{cmd,web,client}/**", "!${base-path}/internal/{cli,demo,bench}/**"]
          deny:
            - pkg: github.com/rollcall/rollcall/client
        no-media-keys:
          files: ["!$test", "${base-path}/internal/{server,core,edge,edgelink,gateway,auth,config,pages,federation,node,directory,commit,graph,keyroute,retention,store}/**"]
          deny:
            - pkg: github.com/rollcall/rollcall/internal/keyring
            - pkg: github.com/rollcall/rollcall/internal/sframe
        # The packages in client/internal are in the layer of formats.
        models:
          files: ["!$test", "!${base-path}/{cmd,web}/**", "!${base-path}/client/*.go", "!${base-path}/internal/{cli,demo,bench,server,core,edge,edgelink,gateway,auth,config,pages,federation,node,directory,commit,graph,keyroute,retention,store,keyring,room,roster,grant,lease,stream}/**"]
          deny:
            - pkg: github.com/rollcall/rollcall/internal/keyring
            - pkg: github.com/rollcall/rollcall/internal/room
            - pkg: github.com/rollcall/rollcall/internal/roster
            - pkg: github.com/rollcall/rollcall/internal/grant
            - pkg: github.com/rollcall/rollcall/internal/lease
            - pkg: github.com/rollcall/rollcall/internal/stream
        pure-models:
          files: ["!$test", "${base-path}/internal/{keyring,room,roster,grant,lease,stream}/**"]
          deny:
            - pkg: net
            - pkg: os
        # They import nothing that blocks, and of each other only the pure decisions.
        pure-state-machines:
          files: ["!$test", "${base-path}/internal/core/{admission,call,recovery,replication,roomsync}/**"]
          list-mode: lax
          allow:
            - github.com/rollcall/rollcall/internal/core/admission
            - github.com/rollcall/rollcall/internal/core/roomsync
          deny:
            - pkg: net
            - pkg: os
            - pkg: sync
            - pkg: context
            - pkg: github.com/rollcall/rollcall/internal/core
            - pkg: github.com/rollcall/rollcall/internal/commit
            - pkg: github.com/rollcall/rollcall/internal/directory
            - pkg: github.com/rollcall/rollcall/internal/federation
            - pkg: github.com/rollcall/rollcall/internal/graph
            - pkg: github.com/rollcall/rollcall/internal/node
            - pkg: github.com/rollcall/rollcall/internal/retention
            - pkg: github.com/rollcall/rollcall/internal/room
            - pkg: github.com/rollcall/rollcall/internal/store
        # Their state belongs to the event loop, so they have no lock, socket or file of their own.
        loop-only:
          files: ["!$test", "${base-path}/internal/core/{rooms,account,resync,loopstate}/**"]
          deny:
            - pkg: net
            - pkg: os
            - pkg: sync
        # The core and the edge share only their messages, in proto.
        core-without-edge:
          files: ["!$test", "${base-path}/internal/core/**"]
          deny:
            - pkg: github.com/rollcall/rollcall/internal/edge
            - pkg: github.com/rollcall/rollcall/internal/gateway
            - pkg: github.com/rollcall/rollcall/internal/keyroute
            - pkg: github.com/rollcall/rollcall/internal/budget
        edge-without-core:
          files: ["!$test", "${base-path}/internal/{edge,edgelink,gateway,keyroute,budget}/**"]
          deny:
            - pkg: github.com/rollcall/rollcall/internal/core
            - pkg: github.com/rollcall/rollcall/internal/commit
            - pkg: github.com/rollcall/rollcall/internal/graph
            - pkg: github.com/rollcall/rollcall/internal/room
            - pkg: github.com/rollcall/rollcall/internal/store
        platform:
          files: ["!$test", "${base-path}/internal/platform/**"]
          list-mode: lax
          allow:
            - github.com/rollcall/rollcall/internal/platform
            - github.com/rollcall/rollcall/proto
          deny:
            - pkg: github.com/rollcall/rollcall
  exclusions:
    generated: strict
    presets:
      - std-error-handling
    paths:
      - node_modules
formatters:
  enable:
    - gofmt
