version: v2
clean: true
inputs:
  - directory: ..
    paths:
      - ../proto/rollcall/v1/admin_service.proto
      - ../proto/rollcall/v1/common.proto
      - ../proto/rollcall/v1/device.proto
      - ../proto/rollcall/v1/event.proto
      - ../proto/rollcall/v1/event_service.proto
      - ../proto/rollcall/v1/guest_service.proto
      - ../proto/rollcall/v1/knock.proto
      - ../proto/rollcall/v1/my_rooms_service.proto
      - ../proto/rollcall/v1/notice.proto
      - ../proto/rollcall/v1/room_service.proto
      - ../proto/rollcall/v1/sfu_service.proto
      - ../proto/rollcall/v1/stage_service.proto
plugins:
  - local: protoc-gen-es
    out: src/generated
    opt: target=ts,import_extension=js
