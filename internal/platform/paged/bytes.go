package paged

// Bytes is an append-only byte sequence, for values that can exceed a page. The rules of Array apply to it.
type Bytes struct {
	pageTable
	length int64
}

// Len returns the number of bytes.
func (b *Bytes) Len() int64 { return b.length }

// Append adds data at the end.
func (b *Bytes) Append(data []byte) {
	for len(data) > 0 {
		if b.length%PageSize == 0 {
			b.appendPage()
		}
		copiedSize := copy(b.getPageSuffix(b.length), data)
		data, b.length = data[copiedSize:], b.length+int64(copiedSize)
	}
}

// CopyTo fills destination with the bytes from offset on.
func (b *Bytes) CopyTo(destination []byte, offset int64) {
	if offset < 0 || offset+int64(len(destination)) > b.length {
		panic("paged: offset is out of range")
	}
	for len(destination) > 0 {
		copiedSize := copy(destination, b.getPageSuffix(offset))
		destination, offset = destination[copiedSize:], offset+int64(copiedSize)
	}
}

func (b *Bytes) getPageSuffix(offset int64) []byte {
	return b.getPage(uint32(offset / PageSize))[offset%PageSize:]
}
