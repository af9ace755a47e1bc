package client

import (
	"runtime"
	"sync"
	"weak"

	lru "github.com/hashicorp/golang-lru/v2"
)

// sharedModelCount is the number of groups whose latest model stays decoded under Options.ShareModels.
const sharedModelCount = 128

// modelCache finds decoded models by ETag, or by URL if they are not served. Its references are weak, so it holds only the models
// that callers still use, and the latest one of each recently seen group.
type modelCache struct {
	// byETag maps a string to a weak.Pointer[Model]. It is a separate allocation, because the runtime keeps it reachable
	// until each model's cleanup has run, and a model in latestByGroup would then never be collected.
	byETag        *sync.Map
	latestByGroup *lru.Cache[uint64, *Model]
}

func newModelCache(sharesModels bool) *modelCache {
	groupCount := 1
	if sharesModels {
		groupCount = sharedModelCount
	}
	latestByGroup, _ := lru.New[uint64, *Model](groupCount) // It fails only for a size below 1.
	return &modelCache{byETag: &sync.Map{}, latestByGroup: latestByGroup}
}

func (m *modelCache) findModel(etag string) *Model {
	if entry, found := m.byETag.Load(etag); found {
		return entry.(weak.Pointer[Model]).Value()
	}
	return nil
}

// addModel returns the cached model with model's ETag, which is another one if a concurrent download won.
func (m *modelCache) addModel(group uint64, model *Model) *Model {
	cached := m.addWeakReference(model)
	if cached == model {
		m.latestByGroup.Add(group, model)
	}
	return cached
}

// addWeakReference is addModel for a model that no group serves.
func (m *modelCache) addWeakReference(model *Model) *Model {
	etag, pointer := model.etag, weak.Make(model)
	if existing := m.findModel(etag); existing != nil {
		return existing
	}
	m.byETag.Store(etag, pointer)
	runtime.AddCleanup(model, func(byETag *sync.Map) { byETag.CompareAndDelete(etag, pointer) }, m.byETag)
	return model
}
