package check

import (
	"iter"
	"math/bits"
)

// bitset is a growing set of membership indexes.
type bitset []uint64

func (b bitset) contains(index int) bool {
	return index/64 < len(b) && b[index/64]&(1<<(index%64)) != 0
}

func (b *bitset) add(index int) {
	for index/64 >= len(*b) {
		*b = append(*b, 0)
	}
	(*b)[index/64] |= 1 << (index % 64)
}

func (b bitset) remove(index int) {
	if index/64 < len(b) {
		b[index/64] &^= 1 << (index % 64)
	}
}

// all yields the indexes in order. The caller may remove the index that it was given.
func (b bitset) all() iter.Seq[int] {
	return func(yield func(int) bool) {
		for wordIndex, word := range b {
			for ; word != 0; word &= word - 1 {
				if !yield(wordIndex*64 + bits.TrailingZeros64(word)) {
					return
				}
			}
		}
	}
}

const pageSize = 16

// pagedArray maps membership indexes to values. It allocates only the pages in use, so the
// memberships that left long ago cost half a byte each.
type pagedArray[T comparable] []*[pageSize]T

func (a pagedArray[T]) get(index int) (value T) {
	if index/pageSize < len(a) && a[index/pageSize] != nil {
		return a[index/pageSize][index%pageSize]
	}
	return value
}

// getPointer allocates the element if necessary.
func (a *pagedArray[T]) getPointer(index int) *T {
	for index/pageSize >= len(*a) {
		*a = append(*a, nil)
	}
	page := &(*a)[index/pageSize]
	if *page == nil {
		*page = new([pageSize]T)
	}
	return &(*page)[index%pageSize]
}

// all yields the non-zero elements in index order.
func (a pagedArray[T]) all() iter.Seq2[int, T] {
	return func(yield func(int, T) bool) {
		var zero T
		for pageIndex, page := range a {
			if page == nil {
				continue
			}
			for offset, value := range page {
				if value != zero && !yield(pageIndex*pageSize+offset, value) {
					return
				}
			}
		}
	}
}
