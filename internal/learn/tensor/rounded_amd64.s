//go:build !purego

#include "textflag.h"
#include "go_asm.h"

// rounded.go defines the format, and the results of these kernels.

#define BROADCAST(VALUE, NARROW, WIDE) \
	MOVL         VALUE, AX  \
	VMOVD        AX, NARROW \
	VPBROADCASTD NARROW, WIDE

DATA laneIndexes<>+0(SB)/8, $0x0706050403020100
GLOBL laneIndexes<>(SB), RODATA|NOPTR, $8

#define LOAD_OFFSETS(OFFSET, OFFSETS) \
	VMOVUPS OFFSET(SI), OFFSETS          \
	VSUBPS  OFFSET(DX), OFFSETS, OFFSETS \
	VPAND   OFFSETS, Y15, Y5             \
	VPMAXUD Y5, Y4, Y4

// ROUND replaces OFFSETS by their codes. Y4 is the inverse of the step, and Y14 holds the counters.
#define ROUND(OFFSETS) \
	VPSRLD      $16, Y14, Y5     \
	VPXOR       Y14, Y5, Y5      \
	VPMULLD     Y12, Y5, Y5      \
	VPSRLD      $20, Y5, Y5      \
	VPADDD      Y13, Y14, Y14    \
	VCVTDQ2PS   Y5, Y5           \
	VFMADD213PS Y10, Y11, Y5     \
	VMULPS      OFFSETS, Y4, Y6  \
	VADDPS      Y6, Y5, Y5       \
	VROUNDPS    $9, Y5, Y5       \
	VCVTPS2DQ   Y5, Y5           \
	VPAND       OFFSETS, Y15, Y6 \
	VPMINUD     Y9, Y6, Y6       \
	VPSIGND     OFFSETS, Y6, Y6  \
	VPADDD      Y6, Y5, OFFSETS

// STORE_WORDS stores CODES with the nibble of the codes in Y3 that starts at bit SHIFT.
#define STORE_WORDS(OFFSET, CODES, NARROW, SHIFT) \
	VPSRLD       $SHIFT, Y3, Y5     \
	VPAND        Y8, Y5, Y5         \
	VPSLLD       $4, CODES, CODES   \
	VPOR         Y5, CODES, CODES   \
	VEXTRACTI128 $1, CODES, X5      \
	VPACKSSDW    X5, NARROW, NARROW \
	VMOVDQU      NARROW, OFFSET(DI)

// func encodeOffsetsAVX2(blocks *byte, values, reference *float32, blockCount int, counter uint32)
TEXT ·encodeOffsetsAVX2(SB), NOSPLIT, $0-36
	MOVQ      blocks+0(FP), DI
	MOVQ      values+8(FP), SI
	MOVQ      reference+16(FP), DX
	MOVQ      blockCount+24(FP), CX
	MOVL      counter+32(FP), BX
	BROADCAST($const_magnitudeMask, X15, Y15)
	BROADCAST(BX, X14, Y14)
	BROADCAST($const_counterIncrement, X13, Y13)
	VPMOVZXBD laneIndexes<>(SB), Y5
	VPMULLD   Y13, Y5, Y5
	VPADDD    Y5, Y14, Y14
	VPSLLD    $3, Y13, Y13
	BROADCAST($const_hashMultiplier, X12, Y12)
	BROADCAST($0x39800000, X11, Y11) // 2^-12
	BROADCAST($0x39000000, X10, Y10) // 2^-13
	BROADCAST($1, X9, Y9)
	BROADCAST($15, X8, Y8)
	MOVL      $const_minStepExponent, R8

loop:
	VPXOR        Y4, Y4, Y4
	LOAD_OFFSETS(0, Y0)
	LOAD_OFFSETS(32, Y1)
	LOAD_OFFSETS(64, Y2)
	LOAD_OFFSETS(96, Y3)
	VEXTRACTI128 $1, Y4, X5
	VPMAXUD      X5, X4, X4
	VPSHUFD      $0x4e, X4, X5
	VPMAXUD      X5, X4, X4
	VPSHUFD      $0xb1, X4, X5
	VPMAXUD      X5, X4, X4
	VMOVD        X4, AX
	ADDL         $const_exponentCarry, AX
	SHRL         $23, AX
	SUBL         $const_integerBitCount, AX
	CMPL         AX, R8
	CMOVLLT      R8, AX
	MOVB         AX, (DI)
	MOVL         $254, BX
	SUBL         AX, BX
	SHLL         $23, BX
	BROADCAST(BX, X4, Y4)
	ROUND(Y0)
	ROUND(Y1)
	ROUND(Y2)
	ROUND(Y3)
	STORE_WORDS(1, Y0, X0, 8)
	STORE_WORDS(17, Y1, X1, 4)
	STORE_WORDS(33, Y2, X2, 0)
	ADDQ         $const_roundedBlockBytes, DI
	ADDQ         $128, SI
	ADDQ         $128, DX
	DECQ         CX
	JNZ          loop
	VZEROUPPER
	RET

// STORE_VALUES stores the values of CODES. Y4 is the step.
#define STORE_VALUES(OFFSET, CODES) \
	VPSIGND     CODES, Y9, Y5         \
	VPSUBD      Y5, CODES, CODES      \
	VCVTDQ2PS   Y5, Y5                \
	VCVTDQ2PS   CODES, CODES          \
	VFMADD231PS Y10, Y5, CODES        \
	VFMADD213PS OFFSET(DX), Y4, CODES \
	VMOVUPS     CODES, OFFSET(DI)

// func decodeOffsetsAVX2(values *float32, blocks *byte, reference *float32, blockCount int)
TEXT ·decodeOffsetsAVX2(SB), NOSPLIT, $0-32
	MOVQ values+0(FP), DI
	MOVQ blocks+8(FP), SI
	MOVQ reference+16(FP), DX
	MOVQ blockCount+24(FP), CX
	BROADCAST($0x32800000, X10, Y10) // leastSteps
	BROADCAST($1, X9, Y9)
	BROADCAST($15, X8, Y8)

loop:
	MOVBLZX   (SI), BX
	SHLL      $23, BX
	BROADCAST(BX, X4, Y4)
	VPMOVSXWD 1(SI), Y0
	VPMOVSXWD 17(SI), Y1
	VPMOVSXWD 33(SI), Y2
	VPSLLD    $28, Y0, Y3
	VPSRAD    $20, Y3, Y3
	VPAND     Y8, Y1, Y5
	VPSLLD    $4, Y5, Y5
	VPOR      Y5, Y3, Y3
	VPAND     Y8, Y2, Y5
	VPOR      Y5, Y3, Y3
	VPSRAD    $4, Y0, Y0
	VPSRAD    $4, Y1, Y1
	VPSRAD    $4, Y2, Y2
	STORE_VALUES(0, Y0)
	STORE_VALUES(32, Y1)
	STORE_VALUES(64, Y2)
	STORE_VALUES(96, Y3)
	ADDQ      $const_roundedBlockBytes, SI
	ADDQ      $128, DI
	ADDQ      $128, DX
	DECQ      CX
	JNZ       loop
	VZEROUPPER
	RET
