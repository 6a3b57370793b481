//go:build !purego

package x25519

import (
	"math/big"
	"math/rand/v2"
	"testing"
)

const maxLimb = 1<<limbBitCount + 1<<15 - 1

func (e *element) toInteger(lane int) *big.Int {
	value := new(big.Int)
	for index := len(e) - 1; index >= 0; index-- {
		value.Add(value.Lsh(value, limbBitCount), new(big.Int).SetUint64(e[index][lane]))
	}
	return value
}

// Random keys never reach the bounds of a limb, at which a lost carry would show.
func TestFieldOperationsAtTheBoundsOfLimbs(t *testing.T) {
	if !hasIFMA {
		t.Skip("the processor lacks AVX-512 IFMA")
	}
	random := rand.New(rand.NewPCG(1, 2))
	drawElement := func() (drawn element) {
		for lane := range laneCount {
			limbs := []uint64{maxLimb, limbMask, limbMask - 18, limbMask + 1, 0, 1, limbMask - 19, random.Uint64N(maxLimb)}[:lane+1]
			for index := range drawn {
				drawn[index][lane] = limbs[random.IntN(len(limbs))]
			}
		}
		return drawn
	}
	for range 2000 {
		a, b := drawElement(), drawElement()
		var product, sum, difference, scaled element
		multiply(&product, &a, &b)
		addAndSubtract(&sum, &difference, &a, &b)
		multiplyByA24AndAdd(&scaled, &a, &b)
		for lane := range laneCount {
			x, y := a.toInteger(lane), b.toInteger(lane)
			requireResult := func(operation string, result *element, expected *big.Int) {
				var encoded Key
				if result.encodeLane(lane, &encoded); encoded != encodeInteger(new(big.Int).Mod(expected, prime)) {
					t.Fatalf("%s of %x and %x encodes as %x, expected %x modulo p", operation, x, y, encoded, expected)
				}
				for index := range result {
					if result[index][lane] > maxLimb {
						t.Fatalf("%s of %x and %x has the limb %x, expected at most %x", operation, x, y, result[index][lane], maxLimb)
					}
				}
			}
			requireResult("the first", &a, x)
			requireResult("the product", &product, new(big.Int).Mul(x, y))
			requireResult("the sum", &sum, new(big.Int).Add(x, y))
			requireResult("the difference", &difference, new(big.Int).Sub(x, y))
			requireResult("the scaled sum", &scaled, new(big.Int).Add(new(big.Int).Mul(x, big.NewInt(121665)), y))
		}
	}
}
