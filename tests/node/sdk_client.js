// Calls the official OpenAI SDK and the Vercel AI SDK for the cluster tests.
//
// Usage: node sdk_client.js OPERATION BODY_JSON
// Prints one JSON line per HTTP response, stream chunk, keep-alive comment, result or error.
import { openai } from "@ai-sdk/openai";
import {
  Output, convertToModelMessages, generateText, jsonSchema, readUIMessageStream, stepCountIs,
  streamText,
} from "ai";
import OpenAI from "openai";
import { ChatCompletionStream } from "openai/lib/ChatCompletionStream";
import { Agent, Response, fetch } from "undici";

const print = (record) => console.log(JSON.stringify(record));

const reportKeepAlives = () =>
  new TransformStream({
    transform(bytes, controller) {
      if (Buffer.from(bytes).includes(": keep-alive\n\n")) print({ keep_alive: true });
      controller.enqueue(bytes);
    },
  });

// Reads OPENAI_BASE_URL and OPENAI_API_KEY.
const client = new OpenAI({
  maxRetries: 10,
  fetchOptions: {
    dispatcher: new Agent({ bodyTimeout: Number(process.env.READ_TIMEOUT_MS) }),
  },
  fetch: async (url, options) => {
    const response = await fetch(url, options);
    print({ status: response.status });
    return new Response(response.body.pipeThrough(reportKeepAlives()), response);
  },
});

const readVercelResult = async (result) => ({
  text: await result.text,
  finish_reason: await result.finishReason,
  output_tokens: (await result.usage).outputTokens,
});

const operations = {
  listModels: async () => (await client.models.list()).data,
  createCompletion: (body) => client.completions.create(body),
  // Sends requests on a pooled connection without retries, and returns their count.
  repeatCompletion: async (body) => {
    const requestCount = 100;
    for (let i = 0; i < requestCount; ++i) await client.completions.create(body, { maxRetries: 0 });
    return requestCount;
  },
  createChatCompletion: (body) => client.chat.completions.create(body),
  parseChatCompletion: (body) => client.chat.completions.parse(body),
  streamCompletion: async (body) => {
    const stream = await client.completions.create({ ...body, stream: true });
    for await (const chunk of stream) print({ chunk });
    return null;
  },
  streamChatCompletion: (body) =>
    client.chat.completions
      .stream(body)
      .on("chunk", (chunk) => print({ chunk }))
      .finalChatCompletion(),
  createResponse: (body) => client.responses.create(body),
  streamResponse: (body) => client.responses.stream(body).finalResponse(),
  generateVercelText: async (body) =>
    readVercelResult(await generateText({ ...body, model: openai(body.model) })),
  streamVercelText: (body) => readVercelResult(streamText({ ...body, model: openai(body.model) })),
  // Returns the answers of a chat in which each turn sends back the earlier results' messages.
  runVercelChat: async ({ questions, stream, ...body }) => {
    const messages = [];
    const answers = [];
    for (const content of questions) {
      messages.push({ role: "user", content });
      const options = { ...body, messages, model: openai(body.model) };
      const result = stream ? streamText(options) : await generateText(options);
      answers.push({
        text: await result.text,
        warnings: await result.warnings,
        input_tokens: (await result.usage).inputTokens,
      });
      messages.push(...(await result.response).messages);
    }
    return answers;
  },
  // Calls a tool in the first step, and returns its inputs and the object of the second.
  runVercelTool: async ({ model, stream, parameters, schema }) => {
    const inputs = [];
    const options = {
      model: openai(model),
      prompt: "Hi",
      tools: { save: { inputSchema: jsonSchema(parameters), execute: (input) => inputs.push(input) } },
      output: Output.object({ schema: jsonSchema(schema) }),
      prepareStep: ({ stepNumber }) => ({ toolChoice: stepNumber === 0 ? "required" : "none" }),
      stopWhen: stepCountIs(2),
    };
    const result = stream ? streamText(options) : await generateText(options);
    return { output: await result.output, inputs };
  },
  // As useChat does, stops the first answer after it has text, and keeps it in the history.
  stopAndContinueVercelChat: async ({ model, ...body }) => {
    const question = { role: "user", parts: [{ type: "text", text: "Hi" }] };
    const controller = new AbortController();
    const result = streamText({ ...body, model: openai(model), prompt: "Hi",
                                abortSignal: controller.signal });
    let answer;
    for await (answer of readUIMessageStream({ stream: result.toUIMessageStream() })) {
      if (answer.parts.some((part) => part.text)) controller.abort();
    }
    const messages = await convertToModelMessages([question, answer, question]);
    return readVercelResult(
      await generateText({ ...body, model: openai(model), messages, maxOutputTokens: 1 }));
  },
  resumeChatCompletion: async ({ id, ...query }) => {
    const stream = await client.get(`/requests/${id}/stream`, { query, stream: true });
    return ChatCompletionStream.fromReadableStream(stream.toReadableStream()).finalChatCompletion();
  },
};

const [operation, body] = process.argv.slice(2);
try {
  print({ result: await operations[operation](JSON.parse(body)) });
} catch (error) {
  if (error instanceof OpenAI.APIError) {
    print({ error: error.constructor.name, param: error.param });
  } else if (error.cause?.code) {
    print({ error: error.cause.code });
  } else {
    throw error;
  }
}
