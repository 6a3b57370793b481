package check

import (
	"iter"
	"math/bits"
	"slices"
)

// bitset is a growing set of membership indexes or server numbers.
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

func (b bitset) intersect(other bitset) bitset {
	common := slices.Clone(b[:min(len(b), len(other))])
	for wordIndex := range common {
		common[wordIndex] &= other[wordIndex]
	}
	return common
}

func (b bitset) intersects(other bitset) bool {
	for index := range min(len(b), len(other)) {
		if b[index]&other[index] != 0 {
			return true
		}
	}
	return false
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

// rangeArray maps membership indexes to values. It covers the range from the lowest index in use to the
// highest, so the memberships before the oldest current one cost nothing.
type rangeArray[T comparable] struct {
	firstIndex int
	values     []T
}

func (a *rangeArray[T]) get(index int) (value T) {
	if offset := index - a.firstIndex; offset >= 0 && offset < len(a.values) {
		return a.values[offset]
	}
	return value
}

// getPointer extends the range if necessary. The result is valid until the next call.
func (a *rangeArray[T]) getPointer(index int) *T {
	if len(a.values) == 0 {
		a.firstIndex = index - index%16
	}
	if index < a.firstIndex {
		firstIndex := max(min(index, a.firstIndex-len(a.values)), 0)
		a.firstIndex, a.values = firstIndex, slices.Concat(make([]T, a.firstIndex-firstIndex), a.values)
	}
	offset := index - a.firstIndex
	if offset >= len(a.values) {
		a.values = append(a.values, make([]T, offset+1-len(a.values))...)
	}
	return &a.values[offset]
}

// all yields the non-zero elements in index order.
func (a *rangeArray[T]) all() iter.Seq2[int, T] {
	return func(yield func(int, T) bool) {
		var zero T
		for offset, value := range a.values {
			if value != zero && !yield(a.firstIndex+offset, value) {
				return
			}
		}
	}
}

// slab allocates the values of one call next to each other, so that a round of frames touches few
// pages. It is for values that are kept until Finish.
type slab[T any] struct{ unused []T }

func (s *slab[T]) allocate() *T {
	const chunkSize = 8
	if len(s.unused) == 0 {
		s.unused = make([]T, chunkSize)
	}
	value := &s.unused[0]
	s.unused = s.unused[1:]
	return value
}
