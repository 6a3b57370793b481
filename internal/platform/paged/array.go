// Package paged provides arrays whose unused pages move to a file and return on access.
//
// An array stays in memory until it is attached to a Cache. Pages are evicted only inside
// Cache.Sweep and Cache.Trim, so a pointer to an element is valid until the next such call. A Cache
// and its arrays are not safe for concurrent use, not even for reading.
package paged

import "unsafe"

// PageSize is the unit of eviction in bytes. It is small because most arrays are.
const PageSize = 1024

// Page is the content of one page.
type Page [PageSize]byte

// Array is a growable array. Element must contain no pointer and be at most PageSize bytes. The zero
// Array is empty. It must not be copied after Attach.
type Array[Index ~uint32, Element any] struct {
	pageTable
	length Index
}

// Len returns the number of elements.
func (a *Array[Index, Element]) Len() Index { return a.length }

// At returns the element at index, for reading or writing. It panics with a *FileError if the
// element's page cannot be read back.
func (a *Array[Index, Element]) At(index Index) *Element {
	if index >= a.length {
		panic("paged: index is out of range")
	}
	size := uint32(unsafe.Sizeof(*new(Element)))
	pageIndex := uint32(index) / (PageSize / size)
	page := a.findUsedPage(pageIndex)
	if page == nil {
		page = a.getPage(pageIndex)
	}
	return (*Element)(unsafe.Pointer(&page[uint32(index)%(PageSize/size)*size]))
}

// Grow appends count zero elements.
func (a *Array[Index, Element]) Grow(count Index) {
	a.length += count
	for elementsPerPage := PageSize / int(unsafe.Sizeof(*new(Element))); a.countPages()*elementsPerPage < int(a.length); {
		a.appendPage()
	}
}

// Append adds element and returns its index.
func (a *Array[Index, Element]) Append(element Element) Index {
	a.Grow(1)
	*a.At(a.length - 1) = element
	return a.length - 1
}

// Strings is an append-only collection of strings. The rules of Array apply to it.
type Strings struct {
	pageTable
	// lastPageSize is the number of bytes in use in the last page.
	lastPageSize int
}

// StringRef locates a string in a Strings, without a pointer.
type StringRef struct {
	pageIndex      uint32
	offset, length uint16
}

// Append stores text, which must have at most PageSize bytes.
func (s *Strings) Append(text string) StringRef {
	if len(s.entries) == 0 || s.lastPageSize+len(text) > PageSize {
		s.appendPage()
		s.lastPageSize = 0
	}
	ref := StringRef{pageIndex: uint32(s.countPages() - 1), offset: uint16(s.lastPageSize), length: uint16(len(text))}
	s.lastPageSize += len(text)
	copy(s.getPage(ref.pageIndex)[ref.offset:s.lastPageSize], text)
	return ref
}

// Get returns a string without copying it. The result stays valid, because a page's memory is never
// reused, but it keeps that memory alive. A caller that retains it should clone it.
func (s *Strings) Get(ref StringRef) string {
	return unsafe.String(unsafe.SliceData(s.getPage(ref.pageIndex)[ref.offset:]), ref.length)
}
