package gateway

import (
	"connectrpc.com/connect"
	"google.golang.org/protobuf/encoding/protojson"
	"google.golang.org/protobuf/proto"
)

// strictJSONCodec is a connect.Codec for the content subtype that it names. Connect's own codec ignores unknown fields and
// enum names, so a misspelt isDenied would lift a suspension, and a misspelt deviceId would select every device.
type strictJSONCodec string

func withStrictJSON() connect.HandlerOption {
	return connect.WithHandlerOptions(connect.WithCodec(strictJSONCodec("json")), connect.WithCodec(strictJSONCodec("json; charset=utf-8")))
}

func (c strictJSONCodec) Name() string { return string(c) }

func (strictJSONCodec) Marshal(message any) ([]byte, error) {
	return protojson.Marshal(message.(proto.Message))
}

func (strictJSONCodec) Unmarshal(encoded []byte, message any) error {
	return protojson.Unmarshal(encoded, message.(proto.Message))
}
