// Command c implements acfl.h, when it is built with -buildmode=c-archive. It converts arguments and results for
// package client, and has no protocol logic. acfl.h documents each exported function.
package main

// #include "bridge.h"
import "C"

import (
	"fmt"
	"maps"
	"runtime"
	"slices"
	"sync"
	"unsafe"

	"github.com/acfl/acfl/client"
)

func main() {}

// arena owns the memory of one result, or of the arguments of one callback. Structures and strings are in the C heap.
// The values of tensors stay in the Go heap, pinned, so they are not copied.
type arena struct {
	pinner      runtime.Pinner
	allocations []unsafe.Pointer
	// value is the Go object that the result stands for, or nil.
	value any
}

// arenas maps the address of each result that the caller owns to its *arena.
var arenas sync.Map

// allocateArray returns length zeroed elements in the C heap.
func allocateArray[Element any](a *arena, length int) []Element {
	// One more element keeps the pointer of an empty array valid.
	address := C.malloc(C.size_t(length+1) * C.size_t(unsafe.Sizeof(*new(Element))))
	a.allocations = append(a.allocations, address)
	clear(unsafe.Slice((*byte)(address), uintptr(length+1)*unsafe.Sizeof(*new(Element))))
	return unsafe.Slice((*Element)(address), length+1)[:length]
}

// publishResult copies result to the C heap, and transfers a to the caller of the library.
func publishResult[Result any](a *arena, result Result) *Result {
	address := &allocateArray[Result](a, 1)[0]
	*address = result
	arenas.Store(uintptr(unsafe.Pointer(address)), a)
	return address
}

// findValue returns the Go object of a result. parameterName names it in the error.
func findValue[Value any](address unsafe.Pointer, parameterName string) (value Value, _ error) {
	if a, found := arenas.Load(uintptr(address)); found {
		if value, found := a.(*arena).value.(Value); found {
			return value, nil
		}
	}
	return value, fmt.Errorf("%s is %p, expected a result of this library that has not been freed", parameterName, address)
}

//export acfl_free
func acfl_free(address *C.const_void) {
	object := unsafe.Pointer(address)
	if object == nil {
		return
	}
	entry, found := arenas.LoadAndDelete(uintptr(object))
	if !found {
		panic(fmt.Sprintf("acfl_free: %p is no result of this library, or has been freed", object))
	}
	if s, isClient := entry.(*arena).value.(*session); isClient {
		s.close()
	}
	entry.(*arena).free()
}

func (a *arena) free() {
	for _, address := range a.allocations {
		C.free(address)
	}
	a.pinner.Unpin()
}

func pinSlice[Element any](a *arena, values []Element) unsafe.Pointer {
	if len(values) == 0 {
		return nil
	}
	a.pinner.Pin(&values[0])
	return unsafe.Pointer(&values[0])
}

func (a *arena) convertString(text string) *C.char {
	address := C.CString(text)
	a.allocations = append(a.allocations, unsafe.Pointer(address))
	return address
}

// convertModel returns a view of parameters, through which C code can modify them.
func (a *arena) convertModel(parameters client.Parameters) C.acfl_model {
	entries := allocateArray[C.acfl_parameter](a, len(parameters))
	for index, name := range slices.Sorted(maps.Keys(parameters)) {
		values := parameters[name]
		entries[index] = C.acfl_parameter{
			name: a.convertString(name), value_count: C.size_t(len(values)), values: (*C.float)(pinSlice(a, values)),
		}
	}
	return C.acfl_model{parameter_count: C.size_t(len(entries)), parameters: unsafe.SliceData(entries)}
}

// viewArray returns the caller's array as a slice. parameterName names it in the error.
func viewArray[Element any](address *Element, length C.size_t, parameterName string) ([]Element, error) {
	if address == nil && length > 0 {
		return nil, fmt.Errorf("%s is NULL, expected %d elements", parameterName, length)
	}
	return unsafe.Slice(address, length), nil
}
