package account

import (
	"google.golang.org/protobuf/encoding/protowire"
	"google.golang.org/protobuf/proto"

	"github.com/rollcall/rollcall/internal/wire"
	pb "github.com/rollcall/rollcall/proto/rollcall/v1"
)

var accessRulesNumber = (&pb.LogRecord{}).ProtoReflect().Descriptor().Fields().ByName("access_rules").Number()

// AddLogDepth returns payload, an encoded LogRecord, with depth in each access rule whose writer stated none.
func AddLogDepth(payload []byte, depth uint64) []byte {
	record := &pb.LogRecord{}
	if !hasAccessRule(payload) || proto.Unmarshal(payload, record) != nil {
		return payload
	}
	for _, rule := range record.AccessRules {
		if rule.LogDepth == 0 {
			rule.LogDepth = depth
		}
	}
	return wire.Encode(record)
}

func hasAccessRule(payload []byte) bool {
	for {
		number, _, size := protowire.ConsumeField(payload)
		if size < 0 || number == accessRulesNumber {
			return size >= 0
		}
		payload = payload[size:]
	}
}
