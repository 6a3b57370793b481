package link

import (
	"bytes"
	"io"
	"testing"

	"google.golang.org/protobuf/types/known/wrapperspb"
)

func TestWriterKeepsTheOrderOfLargeAndSmallMessages(t *testing.T) {
	sizes := []int{1, maxIdleBufferSize, 2, maxIdleBufferSize + 1, maxIdleBufferSize + 2, 3}
	writer := NewWriter(func() { t.Error("the writer has aborted") })
	for index, size := range sizes {
		writer.Send(wrapperspb.Bytes(bytes.Repeat([]byte{byte(index)}, size)))
	}
	input, output := io.Pipe()
	defer input.Close()
	go func() { _ = writer.Run(t.Context(), output) }()
	reader := NewReader(input)
	for index, size := range sizes {
		message := &wrapperspb.BytesValue{}
		if err := ReadMessage(reader, message); err != nil || !bytes.Equal(message.Value, bytes.Repeat([]byte{byte(index)}, size)) {
			t.Fatalf("message %d has %d bytes and the error %v, expected %d bytes", index, len(message.Value), err, size)
		}
	}
}
