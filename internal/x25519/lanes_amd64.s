//go:build !purego

#include "textflag.h"

// Each register has one limb of all eight lanes. No branch and no address depends on data.

#define LIMB_MASK Z30
#define NINETEEN  Z31

#define BROADCAST(value, register) \
	MOVQ         value, AX \
	VPBROADCASTQ AX, register

#define LOAD_CONSTANTS \
	BROADCAST($0x7ffffffffffff, LIMB_MASK) \
	BROADCAST($19, NINETEEN)

#define LOAD(pointer, r0, r1, r2, r3, r4) \
	VMOVDQU64 0(pointer), r0   \
	VMOVDQU64 64(pointer), r1  \
	VMOVDQU64 128(pointer), r2 \
	VMOVDQU64 192(pointer), r3 \
	VMOVDQU64 256(pointer), r4

// CARRY_AND_STORE takes limbs below 2^61, and stores limbs below 2^51 + 19 × 2^10. It overwrites Z0 to Z4.
#define CARRY_AND_STORE(pointer, r0, r1, r2, r3, r4) \
	VPSRLQ      $51, r0, Z0       \
	VPSRLQ      $51, r1, Z1       \
	VPSRLQ      $51, r2, Z2       \
	VPSRLQ      $51, r3, Z3       \
	VPSRLQ      $51, r4, Z4       \
	VPANDQ      LIMB_MASK, r0, r0 \
	VPANDQ      LIMB_MASK, r1, r1 \
	VPANDQ      LIMB_MASK, r2, r2 \
	VPANDQ      LIMB_MASK, r3, r3 \
	VPANDQ      LIMB_MASK, r4, r4 \
	VPMADD52LUQ NINETEEN, Z4, r0  \
	VPADDQ      Z0, r1, r1        \
	VPADDQ      Z1, r2, r2        \
	VPADDQ      Z2, r3, r3        \
	VPADDQ      Z3, r4, r4        \
	VMOVDQU64   r0, 0(pointer)    \
	VMOVDQU64   r1, 64(pointer)   \
	VMOVDQU64   r2, 128(pointer)  \
	VMOVDQU64   r3, 192(pointer)  \
	VMOVDQU64   r4, 256(pointer)

#define CLEAR(r0, r1, r2, r3, r4) \
	VPXORQ r0, r0, r0 \
	VPXORQ r1, r1, r1 \
	VPXORQ r2, r2, r2 \
	VPXORQ r3, r3, r3 \
	VPXORQ r4, r4, r4

// ACCUMULATE adds 52 bits of each product of factor and Z5 to Z9 to r0 to r4. instruction selects the low or the high bits.
#define ACCUMULATE(instruction, factor, r0, r1, r2, r3, r4) \
	instruction factor, Z5, r0 \
	instruction factor, Z6, r1 \
	instruction factor, Z7, r2 \
	instruction factor, Z8, r3 \
	instruction factor, Z9, r4

// DOUBLE gives sums of high bits their weight of 2^52 in the next limb, whose own weight is 2^51.
#define DOUBLE(r0, r1, r2, r3, r4) \
	VPADDQ r0, r0, r0 \
	VPADDQ r1, r1, r1 \
	VPADDQ r2, r2, r2 \
	VPADDQ r3, r3, r3 \
	VPADDQ r4, r4, r4

// FOLD adds 19 × upper to lower, since 2^255 = 19 modulo p. It overwrites Z0.
#define FOLD(upper, lower) \
	VPSLLQ $4, upper, Z0       \
	VPADDQ upper, lower, lower \
	VPADDQ upper, upper, upper \
	VPADDQ Z0, lower, lower    \
	VPADDQ upper, lower, lower

// func multiply(product, a, b *element)
TEXT ·multiply(SB), NOSPLIT, $0-24
	MOVQ product+0(FP), DI
	MOVQ a+8(FP), SI
	MOVQ b+16(FP), DX
	LOAD_CONSTANTS
	LOAD(SI, Z0, Z1, Z2, Z3, Z4)
	LOAD(DX, Z5, Z6, Z7, Z8, Z9)

	// Z16 to Z25 become the ten limbs of the product, each below 15 × 2^52.
	CLEAR(Z16, Z17, Z18, Z19, Z20)
	CLEAR(Z21, Z22, Z23, Z24, Z25)
	ACCUMULATE(VPMADD52HUQ, Z0, Z17, Z18, Z19, Z20, Z21)
	ACCUMULATE(VPMADD52HUQ, Z1, Z18, Z19, Z20, Z21, Z22)
	ACCUMULATE(VPMADD52HUQ, Z2, Z19, Z20, Z21, Z22, Z23)
	ACCUMULATE(VPMADD52HUQ, Z3, Z20, Z21, Z22, Z23, Z24)
	ACCUMULATE(VPMADD52HUQ, Z4, Z21, Z22, Z23, Z24, Z25)
	DOUBLE(Z16, Z17, Z18, Z19, Z20)
	DOUBLE(Z21, Z22, Z23, Z24, Z25)
	ACCUMULATE(VPMADD52LUQ, Z4, Z20, Z21, Z22, Z23, Z24)
	ACCUMULATE(VPMADD52LUQ, Z3, Z19, Z20, Z21, Z22, Z23)
	ACCUMULATE(VPMADD52LUQ, Z2, Z18, Z19, Z20, Z21, Z22)
	ACCUMULATE(VPMADD52LUQ, Z1, Z17, Z18, Z19, Z20, Z21)
	ACCUMULATE(VPMADD52LUQ, Z0, Z16, Z17, Z18, Z19, Z20)

	// The results are below 20 × 15 × 2^52 < 2^61.
	FOLD(Z25, Z20)
	FOLD(Z24, Z19)
	FOLD(Z23, Z18)
	FOLD(Z22, Z17)
	FOLD(Z21, Z16)
	CARRY_AND_STORE(DI, Z16, Z17, Z18, Z19, Z20)
	VZEROUPPER
	RET

// COMBINE sets sum to a + b, and b to a + modulus - b. It overwrites a.
#define COMBINE(a, b, modulus, sum) \
	VPADDQ b, a, sum     \
	VPADDQ modulus, a, a \
	VPSUBQ b, a, b

// func addAndSubtract(sum, difference, a, b *element)
TEXT ·addAndSubtract(SB), NOSPLIT, $0-32
	MOVQ sum+0(FP), DI
	MOVQ difference+8(FP), CX
	MOVQ a+16(FP), SI
	MOVQ b+24(FP), DX
	LOAD_CONSTANTS
	LOAD(SI, Z0, Z1, Z2, Z3, Z4)
	LOAD(DX, Z5, Z6, Z7, Z8, Z9)

	// The lowest and the other limbs of 2p, which exceed those of b.
	BROADCAST($0xfffffffffffda, Z28)
	BROADCAST($0xffffffffffffe, Z29)
	COMBINE(Z0, Z5, Z28, Z16)
	COMBINE(Z1, Z6, Z29, Z17)
	COMBINE(Z2, Z7, Z29, Z18)
	COMBINE(Z3, Z8, Z29, Z19)
	COMBINE(Z4, Z9, Z29, Z20)
	CARRY_AND_STORE(DI, Z16, Z17, Z18, Z19, Z20)
	CARRY_AND_STORE(CX, Z5, Z6, Z7, Z8, Z9)
	VZEROUPPER
	RET

// func multiplyByA24AndAdd(result, a, b *element)
TEXT ·multiplyByA24AndAdd(SB), NOSPLIT, $0-24
	MOVQ result+0(FP), DI
	MOVQ a+8(FP), SI
	MOVQ b+16(FP), DX
	LOAD_CONSTANTS
	LOAD(SI, Z5, Z6, Z7, Z8, Z9)
	LOAD(DX, Z16, Z17, Z18, Z19, Z20)
	BROADCAST($121665, Z0)
	CLEAR(Z21, Z22, Z23, Z24, Z25)
	ACCUMULATE(VPMADD52HUQ, Z0, Z21, Z22, Z23, Z24, Z25)
	ACCUMULATE(VPMADD52LUQ, Z0, Z16, Z17, Z18, Z19, Z20)
	DOUBLE(Z21, Z22, Z23, Z24, Z25)
	VPADDQ      Z21, Z17, Z17
	VPADDQ      Z22, Z18, Z18
	VPADDQ      Z23, Z19, Z19
	VPADDQ      Z24, Z20, Z20
	VPMADD52LUQ NINETEEN, Z25, Z16 // Z25 is below 2^18.
	CARRY_AND_STORE(DI, Z16, Z17, Z18, Z19, Z20)
	VZEROUPPER
	RET

// SWAP_LIMB exchanges the bits of two limbs that are set in Z2. The truth table 0x28 is (a XOR b) AND mask.
#define SWAP_LIMB(offset) \
	VMOVDQU64  offset(SI), Z0    \
	VMOVDQU64  offset(DX), Z1    \
	VMOVDQA64  Z0, Z3            \
	VPTERNLOGQ $0x28, Z2, Z1, Z3 \
	VPXORQ     Z3, Z0, Z0        \
	VPXORQ     Z3, Z1, Z1        \
	VMOVDQU64  Z0, offset(SI)    \
	VMOVDQU64  Z1, offset(DX)

// func swapIf(a, b *element, bit uint64)
TEXT ·swapIf(SB), NOSPLIT, $0-24
	MOVQ         a+0(FP), SI
	MOVQ         b+8(FP), DX
	MOVQ         bit+16(FP), AX
	NEGQ         AX
	VPBROADCASTQ AX, Z2
	SWAP_LIMB(0)
	SWAP_LIMB(64)
	SWAP_LIMB(128)
	SWAP_LIMB(192)
	SWAP_LIMB(256)
	VZEROUPPER
	RET
