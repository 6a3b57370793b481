package gateway

import (
	"encoding/json"
	"net/http"

	"github.com/rollcall/rollcall/internal/apierror"
	pb "github.com/rollcall/rollcall/proto/rollcall/v1"
)

// decodingErrorCodes has the statuses with which Connect refuses a unary request that it cannot decode.
var decodingErrorCodes = map[int]pb.ErrorCode{
	http.StatusBadRequest:      pb.ErrorCode_ERROR_CODE_INVALID_ARGUMENT,
	http.StatusTooManyRequests: pb.ErrorCode_ERROR_CODE_TOO_LARGE,
}

// addErrorDetails gives such a refusal its pb.Error. Connect writes it before any interceptor runs.
func (g *Gateway) addErrorDetails(next http.Handler) http.Handler {
	return http.HandlerFunc(func(writer http.ResponseWriter, request *http.Request) {
		buffered := &errorBuffer{ResponseWriter: writer}
		if next.ServeHTTP(buffered, request); buffered.status == 0 {
			return
		}
		var decoded struct {
			Message string            `json:"message"`
			Details []json.RawMessage `json:"details"`
		}
		if json.Unmarshal(buffered.body, &decoded) == nil && len(decoded.Details) == 0 {
			writer.Header().Del("Content-Length")
			g.writeError(writer, request, apierror.New(decodingErrorCodes[buffered.status], "%s", decoded.Message))
			return
		}
		writer.WriteHeader(buffered.status)
		_, _ = writer.Write(buffered.body) // Nobody is left to tell.
	})
}

// errorBuffer keeps a response whose status is in decodingErrorCodes, and passes on any other. status is then zero.
type errorBuffer struct {
	http.ResponseWriter
	status int
	body   []byte
}

func (b *errorBuffer) WriteHeader(status int) {
	if _, isBuffered := decodingErrorCodes[status]; isBuffered {
		b.status = status
		return
	}
	b.ResponseWriter.WriteHeader(status)
}

func (b *errorBuffer) Write(chunk []byte) (int, error) {
	if b.status == 0 {
		return b.ResponseWriter.Write(chunk)
	}
	b.body = append(b.body, chunk...)
	return len(chunk), nil
}

func (b *errorBuffer) Flush() {
	if b.status == 0 {
		_ = http.NewResponseController(b.ResponseWriter).Flush() // A failure shows in the next write.
	}
}

func (b *errorBuffer) Unwrap() http.ResponseWriter { return b.ResponseWriter }
