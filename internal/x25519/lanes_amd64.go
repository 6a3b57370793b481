//go:build !purego

package x25519

import (
	"encoding/binary"

	"golang.org/x/sys/cpu"
)

const (
	laneCount = 8
	// minLaneCount is the least number of keys for which one pass over all lanes is faster than scalar code.
	minLaneCount = 2
	limbBitCount = 51
	limbMask     = 1<<limbBitCount - 1
)

var hasIFMA = cpu.X86.HasAVX512F && cpu.X86.HasAVX512IFMA

// element has laneCount integers modulo p = 2^255 - 19, each in five limbs of radix 2^51, indexed by limb and lane. Each operation
// takes and returns limbs below 2^51 + 2^15, since IFMA reads only 52 bits of a factor. A result may alias an operand.
type element [5][laneCount]uint64

func multiply(product, a, b *element)

func addAndSubtract(sum, difference, a, b *element)

// multiplyByA24AndAdd sets result to 121665 × a + b.
func multiplyByA24AndAdd(result, a, b *element)

// swapIf exchanges a and b if bit is 1, in constant time.
func swapIf(a, b *element, bit uint64)

// ladder has the variables of RFC 7748, section 5. It escapes to the heap, whose size class aligns it to cache lines.
type ladder struct{ x1, x2, z2, x3, z3, a, b, c, d element }

// computeInLanes is ComputeSharedSecrets for the first computedCount keys.
func computeInLanes(privateKey *Key, keys []Key) (computedCount int) {
	if !hasIFMA || len(keys) < minLaneCount {
		return 0
	}
	scalar, state := *privateKey, new(ladder)
	scalar[0], scalar[31] = scalar[0]&248, scalar[31]&127|64
	for len(keys)-computedCount >= minLaneCount {
		group := keys[computedCount:min(computedCount+laneCount, len(keys))]
		for lane := range group {
			state.x1.decodeLane(lane, &group[lane])
		}
		state.multiplyByScalar(&scalar)
		for lane := range group {
			state.x2.encodeLane(lane, &group[lane])
		}
		*state, computedCount = ladder{}, computedCount+len(group)
	}
	return computedCount
}

// multiplyByScalar sets x2 to scalar × x1. x2, z2 and z3 must be zero, and scalar must be clamped, so the last step leaves no swap pending.
func (l *ladder) multiplyByScalar(scalar *Key) {
	l.x3 = l.x1
	for lane := range laneCount {
		l.x2[0][lane], l.z3[0][lane] = 1, 1
	}
	var previousBit uint64
	for position := 254; position >= 0; position-- {
		bit := uint64(scalar[position/8]>>(position%8)) & 1
		swapIf(&l.x2, &l.x3, bit^previousBit)
		swapIf(&l.z2, &l.z3, bit^previousBit)
		previousBit = bit

		addAndSubtract(&l.a, &l.b, &l.x2, &l.z2)
		addAndSubtract(&l.c, &l.d, &l.x3, &l.z3)
		multiply(&l.d, &l.d, &l.a) // DA
		multiply(&l.c, &l.c, &l.b) // CB
		multiply(&l.a, &l.a, &l.a) // AA
		multiply(&l.b, &l.b, &l.b) // BB
		addAndSubtract(&l.x3, &l.z3, &l.d, &l.c)
		addAndSubtract(&l.c, &l.d, &l.a, &l.b) // d is E
		multiply(&l.z3, &l.z3, &l.z3)
		multiplyByA24AndAdd(&l.c, &l.d, &l.a)
		multiply(&l.x3, &l.x3, &l.x3)
		multiply(&l.x2, &l.a, &l.b)
		multiply(&l.z3, &l.z3, &l.x1)
		multiply(&l.z2, &l.d, &l.c)
	}
	l.invertZ2()
	multiply(&l.x2, &l.x2, &l.z2)
}

// invertZ2 raises z2 to the power p - 2 = (2^250 - 1) × 2^5 + 11. The comments give the exponents.
func (l *ladder) invertZ2() {
	l.squareAndMultiply(&l.b, &l.z2, 3, &l.z2) // 9
	l.squareAndMultiply(&l.a, &l.z2, 1, &l.b)  // 11
	l.squareAndMultiply(&l.b, &l.a, 1, &l.b)   // 2^5 - 1
	l.squareAndMultiply(&l.c, &l.b, 5, &l.b)   // 2^10 - 1
	l.squareAndMultiply(&l.b, &l.c, 10, &l.c)  // 2^20 - 1
	l.squareAndMultiply(&l.d, &l.b, 20, &l.b)  // 2^40 - 1
	l.squareAndMultiply(&l.b, &l.d, 10, &l.c)  // 2^50 - 1
	l.squareAndMultiply(&l.c, &l.b, 50, &l.b)  // 2^100 - 1
	l.squareAndMultiply(&l.d, &l.c, 100, &l.c) // 2^200 - 1
	l.squareAndMultiply(&l.c, &l.d, 50, &l.b)  // 2^250 - 1
	l.squareAndMultiply(&l.z2, &l.c, 5, &l.a)
}

// squareAndMultiply sets result to base^(2^squaringCount) × factor. It overwrites x3.
func (l *ladder) squareAndMultiply(result, base *element, squaringCount int, factor *element) {
	for range squaringCount {
		multiply(&l.x3, base, base)
		base = &l.x3
	}
	multiply(result, base, factor)
}

// decodeLane ignores the highest bit of encoded, and accepts values from p on, as RFC 7748 requires.
func (e *element) decodeLane(lane int, encoded *Key) {
	e[0][lane] = binary.LittleEndian.Uint64(encoded[0:]) & limbMask
	e[1][lane] = binary.LittleEndian.Uint64(encoded[6:]) >> 3 & limbMask
	e[2][lane] = binary.LittleEndian.Uint64(encoded[12:]) >> 6 & limbMask
	e[3][lane] = binary.LittleEndian.Uint64(encoded[19:]) >> 1 & limbMask
	e[4][lane] = binary.LittleEndian.Uint64(encoded[24:]) >> 12 & limbMask
}

// encodeLane writes the least residue of a lane, in constant time.
func (e *element) encodeLane(lane int, encoded *Key) {
	// The value is below 2p, so it is at least p exactly if adding 19 carries into bit 255.
	carry := uint64(19)
	for index := range e {
		carry = (e[index][lane] + carry) >> limbBitCount
	}
	carry *= 19
	var limbs [len(e)]uint64
	for index := range e {
		sum := e[index][lane] + carry
		limbs[index], carry = sum&limbMask, sum>>limbBitCount
	}
	binary.LittleEndian.PutUint64(encoded[0:], limbs[0]|limbs[1]<<51)
	binary.LittleEndian.PutUint64(encoded[8:], limbs[1]>>13|limbs[2]<<38)
	binary.LittleEndian.PutUint64(encoded[16:], limbs[2]>>26|limbs[3]<<25)
	binary.LittleEndian.PutUint64(encoded[24:], limbs[3]>>39|limbs[4]<<12)
}
