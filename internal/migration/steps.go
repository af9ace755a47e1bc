package migration

// steps convert a task from format 4, in this order. Each has a file of its own.
var steps = []func(*conversion) error{
	restoreArchivedModels,
	convertToEntries,
	attributeInheritedHeads,
	joinBuffers,
	deleteWorkingModels,
}
