package gateway

import (
	"compress/gzip"
	"errors"
	"io"

	"connectrpc.com/connect"
)

var errDecompressionStopped = errors.New("decompression stopped at the limit")

// withBoundedGzip replaces Connect's gzip, which decompresses an oversized request to its end just to
// report its size: a thousand times the bytes that were sent.
func withBoundedGzip(maxSize int) connect.HandlerOption {
	return connect.WithCompression("gzip",
		func() connect.Decompressor { return &boundedDecompressor{maxSize: maxSize} },
		func() connect.Compressor { return gzip.NewWriter(io.Discard) })
}

// boundedDecompressor fails every Read after the one that exceeded maxSize.
type boundedDecompressor struct {
	reader        gzip.Reader
	size, maxSize int
}

func (d *boundedDecompressor) Reset(source io.Reader) error {
	d.size = 0
	return d.reader.Reset(source)
}

func (d *boundedDecompressor) Read(buffer []byte) (int, error) {
	if d.size > d.maxSize {
		return 0, errDecompressionStopped
	}
	size, err := d.reader.Read(buffer)
	d.size += size
	return size, err
}

func (d *boundedDecompressor) Close() error { return d.reader.Close() }
