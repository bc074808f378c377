package kubernetes

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"maps"
	"math"
	"net/url"
	"slices"
	"sync"
	"time"

	metav1 "k8s.io/apimachinery/pkg/apis/meta/v1"
	"k8s.io/apimachinery/pkg/apis/meta/v1/unstructured"
	"k8s.io/apimachinery/pkg/runtime"
	"k8s.io/apimachinery/pkg/runtime/schema"
	"k8s.io/apimachinery/pkg/util/wait"
	"k8s.io/apimachinery/pkg/watch"
	"k8s.io/client-go/dynamic"
	"k8s.io/client-go/tools/cache"

	"lengthwise/internal/base/timing"
	"lengthwise/internal/base/wakeup"
)

// pageTimeout bounds the request for one page of a list.
const pageTimeout = 20 * time.Second

// query selects objects of the client's namespace.
type query struct {
	resource                     schema.GroupVersionResource
	labelSelector, fieldSelector string
}

// collection mirrors the result of a query, with only the fields of Object. It implements cache.ReflectorStore.
type collection[Object any] struct {
	query    query
	resource dynamic.ResourceInterface
	changed  chan struct{}

	mutex   sync.Mutex
	objects map[string]decodedObject[Object]
	// err is nil while objects is complete and a watch is open.
	err error
}

type decodedObject[Object any] struct {
	value *Object
	err   error
}

// watchCollection returns a collection that follows the API server until ctx ends.
func watchCollection[Object any](ctx context.Context, client *client, selected query) *collection[Object] {
	mirror := &collection[Object]{
		query: selected, resource: client.resources.Resource(selected.resource).Namespace(client.namespace),
		changed: client.changed, err: errPending,
	}
	client.goroutines.Go(func() { mirror.run(ctx) })
	return mirror
}

// run uses a new Reflector after each failure, because one that has listed before asks for a list without pages.
func (mirror *collection[Object]) run(ctx context.Context) {
	delays := timing.NewBackoff(minRetryDelay, maxRetryDelay)
	for ctx.Err() == nil {
		startTime := time.Now()
		calls := cache.ToListWatcherWithWatchListSemantics(
			&cache.ListWatch{ListWithContextFunc: mirror.listPage, WatchFuncWithContext: mirror.openWatch}, mirror)
		reflector := cache.NewReflectorWithOptions(calls, &unstructured.Unstructured{}, mirror, cache.ReflectorOptions{
			Name: mirror.query.resource.Resource, TypeDescription: "objects",
			Backoff: &wait.Backoff{Duration: minRetryDelay, Cap: maxRetryDelay, Factor: 2, Steps: math.MaxInt},
		})
		if err := reflector.ListAndWatchWithContext(ctx); err != nil {
			mirror.setError(err)
		}
		if time.Since(startTime) > pageTimeout {
			delays.Reset()
		}
		timing.Sleep(ctx, delays.NextBackOff())
	}
}

// IsWatchListSemanticsUnSupported makes the Reflector list before it watches, so an open watch implies a whole list.
func (*collection[Object]) IsWatchListSemanticsUnSupported() bool { return true }

func (mirror *collection[Object]) listPage(ctx context.Context, options metav1.ListOptions) (runtime.Object, error) {
	ctx, cancel := context.WithTimeout(ctx, pageTimeout)
	defer cancel()
	options.LabelSelector, options.FieldSelector = mirror.query.labelSelector, mirror.query.fieldSelector
	options.ResourceVersion = "" // The Reflector's "0" allows a list that is older than the catalog.
	page, err := mirror.resource.List(ctx, options)
	if err != nil {
		return nil, err
	}
	for index := range page.Items {
		trimObject[Object](&page.Items[index])
	}
	return page, nil
}

// trimObject drops the fields that Object lacks, because the Reflector holds all pages at once.
func trimObject[Object any](item *unstructured.Unstructured) {
	if decoded := decodeObject[Object](item); decoded.err == nil {
		if fields, err := runtime.DefaultUnstructuredConverter.ToUnstructured(decoded.value); err == nil {
			name := item.GetName()
			item.Object = fields
			item.SetName(name)
		}
	}
}

// openWatch records its own failure, because the Reflector repeats a refused connection without returning.
func (mirror *collection[Object]) openWatch(ctx context.Context, options metav1.ListOptions) (watch.Interface, error) {
	options.LabelSelector, options.FieldSelector = mirror.query.labelSelector, mirror.query.fieldSelector
	events, err := mirror.resource.Watch(ctx, options)
	mirror.setError(err)
	return events, err
}

func decodeObject[Object any](item *unstructured.Unstructured) decodedObject[Object] {
	value := new(Object)
	if err := runtime.DefaultUnstructuredConverter.FromUnstructured(item.Object, value); err != nil {
		return decodedObject[Object]{err: fmt.Errorf("object %q is malformed: %w", item.GetName(), err)}
	}
	return decodedObject[Object]{value: value}
}

// listObjects returns the objects in the order of their names. The caller must not modify them.
func (mirror *collection[Object]) listObjects() (objects []*Object, err error) {
	mirror.mutex.Lock()
	defer mirror.mutex.Unlock()
	for _, name := range slices.Sorted(maps.Keys(mirror.objects)) {
		objects, err = append(objects, mirror.objects[name].value), cmp.Or(err, mirror.objects[name].err)
	}
	if err = cmp.Or(mirror.err, err); err != nil {
		return nil, fmt.Errorf("%s: %w", mirror.query.resource.GroupResource(), err)
	}
	return objects, nil
}

// applyChange returns nil, for the methods of cache.ReflectorStore.
func (mirror *collection[Object]) applyChange(change func()) error {
	mirror.mutex.Lock()
	defer mirror.mutex.Unlock()
	change()
	wakeup.Send(mirror.changed)
	return nil
}

func (mirror *collection[Object]) setError(err error) {
	if failure, isURLError := errors.AsType[*url.Error](err); isURLError {
		err = failure.Err // The query would displace the cause from a message of limited length.
	}
	_ = mirror.applyChange(func() { mirror.err = err })
}

func (mirror *collection[Object]) Add(object any) error { return mirror.Update(object) }

func (mirror *collection[Object]) Update(object any) error {
	item := object.(*unstructured.Unstructured)
	decoded := decodeObject[Object](item)
	return mirror.applyChange(func() { mirror.objects[item.GetName()] = decoded })
}

func (mirror *collection[Object]) Delete(object any) error {
	return mirror.applyChange(func() { delete(mirror.objects, object.(*unstructured.Unstructured).GetName()) })
}

func (mirror *collection[Object]) Replace(objects []any, _ string) error {
	decoded := make(map[string]decodedObject[Object], len(objects))
	for _, object := range objects {
		item := object.(*unstructured.Unstructured)
		decoded[item.GetName()] = decodeObject[Object](item)
	}
	return mirror.applyChange(func() { mirror.objects = decoded })
}

func (*collection[Object]) Resync() error { return nil }
